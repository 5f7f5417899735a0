# `review` called unwatched time good, and took a present rate for a day's

**Found by** an independent test of the operator's tools on FRR routers. The last two cases were found by reading, while fixing the others.

## How it showed

1. A minute in which the whole fleet was paused turned good once a load renamed the hosts.
2. A new cluster had good minutes from before its hosts were in the topology.
3. Two dark racks in two clusters paged as one finding, and the minutes after its first were good for both.
4. A link that lost 3% for 100 s and then 0.05% was listed with 0.05%, below one that lost 0.3%.
5. A time whose findings were lost to a restore or to their age, or whose reports were never weighed, was good. `between` calls it unwatched.
6. While the analysis was behind, faults without a finding yet were counted as faint loss.

## Cause

The history keeps only exceptions, under the names of their time, and `review` looked them up under the present names. No record then passed for watched.
A dark rack's finding gets no evidence until the rack returns, so its time of harm ended with its first seconds, and only its first host's group was counted.
An open finding's rate is its present one, and the diary's mean was used only for findings of several days.

## Fix

A host is watched only while the topology then in use had it, and by the records under the name that it had there. `between` and `review` share the lookup and the list of lost times.
An open finding of a dark rack has no end, and counts for the groups of all its racks. The leader notes the open findings' rates every 5 s, and an open finding is reviewed by their mean.
Faint loss is not measured in a period in which the leader was blind.

Working the mean out from a finding's timeline was considered. That has harmed probes and not those that were sent, and follow-ups and sampling change the count.

## Tests

`TestAGroupIsJudgedByTheTopologyOfEachTime`, `TestADarkRackIsBadForItsGroupUntilItReturns`, `TestAnOpenFindingIsReviewedByItsMeanRate` and `TestLostTimeIsNeverGood`.

## Cost

A review decodes each topology that was in use during its span. A year of 4,000 hosts with one topology still takes 0.25 s.
A failover loses up to 5 minutes of an open finding's rates, so a heavy start just before one can still read low until the finding closes.
