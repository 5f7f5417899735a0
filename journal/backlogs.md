# Evidence that comes late, or not at all

## Problem

`cut-off-in-a-storm` failed 19 of 32 runs: after 75 s without collectors, a floor fault beside a storm was not named. I expected the spool's merging to have thrown its
hits away. Replaying the locator's input showed all 46 there, traced. The fault was the locator's.

Agents come back over about 2 s. The first one's last second of reports was not old enough to count as late, so it was tried at once, and gave a shortlist of five links.
That shortlist claimed every hit into the rack, and kept only its first and latest thousand. When it narrowed, the weak fault's hits were gone.

## What changed

- No old or heavy evidence is tried while hosts are still returning. This replaces a wait that each verdict worked out from its own hits.
- A shortlist keeps the hits whose path is known.
- A site was scanned only for windows that ended at its newest hit. A backlog is now searched from end to end, and again whenever a fault takes its hits away.

## Two false blames that the new test found

I wrote a test with old faults in a long backlog, and added background loss so that the newest hit would not be a fault's. It failed 15 of 16 seeds on the released code, and as many on mine, with whole switches blamed.

The background was hits over *planned* probes. With most agents cut off, it read far too low, and the links of those that still reported, or came back first, stood out.

| | seeds that fail, of 16, before | after |
|---|---|---|
| Weak fault beside a storm, all hosts cut off | 2 | 0 |
| Two old faults on one link, 3e-6 background, 385 s cut off | 15 | 0 |
| No fault, 1e-5 background, all but one rack cut off for 185 s | 16 | 0 |

The probes of receivers that have not reported are now left out. No scenario had combined a long partition with background loss.

The second came from reading the code. After 30 s without a heartbeat the plan gave up on a host, although a cut-off agent goes on probing. Its links then had a planned
load of nothing, and its rack-mates' peers sent it their raised rates. Modelling that traffic in the locator would mean walking every route of those racks at each new plan. It is simpler to keep the plan true:
each heartbeat names eight peers just heard, and a host that its peers hear stays in the plan.

## The same mistake with hosts in trouble

One lab run met a kernel whose routing lock was held for minutes. Agents could not read their drop counters, so nearly all vouched for nothing, while their heartbeats looked normal.
One could. It reported its few hits from other faults, nobody else reported any, and its link was blamed. An overload of most of the fleet does the same.

Heartbeats now say how far verdicts are behind, and the background leaves out every host's blind spells, as sender and as receiver. After 10 s the host gets a `blind` finding.

## A locator that falls behind on a noisy fabric
At 2,000 played hosts and 23,500 hits a second, the locator's goroutine was 94% busy and 12 s behind. It named no floor fault, and read twice the true background.
Being behind fed itself: warnings still came at once, lapsed before their late reports were read, and were laid over the topology again. Each hit was also traced twice.
It now reads for up to four times as long as its last step took, and passes over warnings once it is 1.5 s behind.

I expected intake to be the cost. Replayed, 75 s of that run took 16 s of intake, 12 s after the fix, but 89 s of weighing, nearly all for some twenty links whose steady loss is just under the critical rate.
Not building a wide site's column to test a merge only moved that work to the next step of the search. Remembering each shared way's last answer brought weighing to 74 s.
At 1,000 hosts it keeps up. The larger run was not repeated.
