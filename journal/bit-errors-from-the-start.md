# Bit errors that were on from the start paged late or never

**Found** by rerunning an independent test on kernel routers, whose fault begins as the fleet starts. It paged after 18 s. That is the usual case, since a bad optic is older than the roll-out.

**Cause.** The fault became a part of the baseline and of its link's factor, so the counter for bit errors seldom stood out. Ordinary tests did single out the link, again and again, and each ended with "too faint". Meanwhile they kept the full-size test waiting.

**A wrong guess.** An earlier late run had been put down to a build that shared its cores.

**Fix.** If an ordinary test leaves one link as too faint, and that link's hits go on and lean to long probes, a full-size test follows at once. It needs no baseline. It is left out while an earlier one in vain is unpaid.

**Result.** Virtual runs of nine hosts on two tiers, with 0.05% at 1,500 bytes on one uplink from the first second, on seeds 1 to 10. Seeds 1 to 4 had been used to trace the cause, so this is no independent measurement.

| | named in 15 s, and critical | late, only listed or only a warning | no finding |
|---|---|---|---|
| before | 3 | 5 | 2 |
| after | 9 | 1 | 0 |

In the run that stayed a warning, earlier tests had used up the switches' answers, so the full-size test had few witnesses.

**Cost.** A faint even fault can get one more test in vain, within the same budget.

**Test.** `TestALinkThatWasTooFaintIsRetestedOnlyIfItsHitsAreLong`.
