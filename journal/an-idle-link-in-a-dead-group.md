# A group that lost everything blamed a link that carried nothing

**Found by** CI's `random` stage, in run 73 of seed 2401 on 7860831f.

**How it showed.** A cable was down, so one of the two links into an aggregation switch had no traffic. The other then lost everything for 2 s. Each got a critical finding, and the idle link's list had no faulty link.

**Cause.** A verdict on a group that loses all of its traffic is split into one for each link. That went by weights, which follow a drain only after 6 s or more. In the 4 s before the loss, 45 traces had crossed one link and none the other.

**Fix.** A link is left out of the split if, since its last trace before the loss, its siblings had over six each (`finding/idle.go`). One that is already suspected of total loss stays, since its traces died.
Replayed on 7860831f with the fix, the run has no wrong place. Its fault is still only listed.

**Test:** `TestAGroupThatLosesEverythingBlamesNoLinkThatTrafficHadLeft`.

**Wrong guess.** That routes were known to be unsettled there, which would have been the simpler condition. They were not: the dead cable had no finding.
