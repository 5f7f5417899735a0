# A failover early in a fault left only a list

**Found by** a fault test of the collectors, while another bug's fix was being checked.

## How it showed
With real collectors and played agents, the leader was stopped 0.3 or 0.6 s into a fault. The finding ended as a list of five links in 3 of 4 runs. When the leader's disk hung, it did in 4 of 8.

## Cause
Those agents sent no tallies, like version 0.1's. Their traffic was worked out from the counters of two heartbeats in a row, so a new leader knew of none before its first. With no clean traffic on record, the switches at both ends explained the hits as well as the link.

## Fix
The first counters that a new leader gets are totals of the whole run. They now vouch for up to 10 s before, at the pace that follows, as far as the totals reach. An agent that has ever dropped probes itself vouches only for its sending.

## Test
`TestAgentsWithoutTalliesGetALinkNamedAfterAFailover`.

## Cost
Such an agent that stalled in those 10 s without dropping a probe is taken to have sent.

## Attempts and wrong guesses
The simulated fleet named the link 12 times of 12, because its agents send tallies. The veto was suspected, and had cleared every suspect. This was not why `lab history` failed: see [backlog-turns](backlog-turns.md) and [eager-surveyors](eager-surveyors.md).
