# A port that died after losing a little got two findings

**Found by** an independent test on Linux routers. A link lost 0.05%, and 25 s later everything: two critical findings named it. The other way round there was one, which showed the 0.05% as 100%, with racks `unreachable`.

**Cause.** An inquiry looked for its finding only among those of total loss. And a rate is replaced only by one that rests on about as many hits, which a faint loss never has after a total one.

**Fix.** An outage carries on the finding that stands at its link. If the hits since some time are mostly partial, that verdict's rate replaces the total loss's, and `unreachable` is left out.

The first attempt showed the right rate for some seconds, and then 100% again: the outage is remembered for 70 s, and set its rate whenever its old hits were weighed. Neither it nor an older verdict now replaces the later rate.

**Test.** `TestAPortThatDiesOrRecoversInPartKeepsItsFindingAndShowsItsLatestLoss`, in simulation. The case on routers was not run again. **Cost:** the finding has one `loss_rate`, the latest; its timeline shows both spells.
