# A floor fault passed for another port's queue

**Found** by CI, in run 127 of seed 2401. A host's link lost 0.03% for 2 s while a port on some of its paths was congested. Its finding was `congestion`, and nobody was paged.

**Cause.** The finding had a few trains that had met the other queue, which had no finding yet. Three such trains are enough to think of a queue.
Single losses should have spoken against it, but each was excused as the port's usual trickle. That allowance is twice the baseline plus half of the critical rate, which on a noisy fabric is most of a floor fault.

**Fix.** Those losses are now also counted together. If most of a finding's trains lost one probe without having waited, far more often than the baseline gives and at the critical rate by themselves, it is not congestion, whatever the other trains met.

**Test.** `TestLossWhileTheQueueIsEmptyIsNotCongestion`. With only this change, the run pages after 2.4 s.

**Cost.** A congested port can page if it is given more single losses of a fault elsewhere than it has hits of its own.

**Still open.** The [three cases](bursts-beside-a-queue.md) in which the queue is not empty, or probes meet too few bursts.
