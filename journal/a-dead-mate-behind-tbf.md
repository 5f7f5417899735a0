# Behind tbf, a dead rack-mate gave a busy host `send_drops`

**Found by** a reading of the known limits, and then shown on real agents.

**Cause.** A probe that waits for a dead neighbour's answer looks like one that a qdisc holds. The kernel's stamps tell them apart, but were never used behind a qdisc that splits trains.

**Fix.** Beside a silent neighbour they are used there too, for that one question. Drops that such a qdisc counts still void the host's probes.

**Test.** `TestAProbeThatWaitsForADeadRackMateIsNotHeldBehindTBF`. One real run had the finding before, and one had none after.

**Left.** While such a qdisc drops anybody's packets, the host's probes are no evidence. A stamp covers one packet of a split train, and a send for each probe would take far more CPU.
