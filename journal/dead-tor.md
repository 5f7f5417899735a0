# A dead ToR with hosts down

## Problem
A ToR dropped everything for 10 s. One of its six hosts was killed meanwhile, and another paused. In four runs of four, up to five healthy
ToR-to-host links were named. The ToR came only after 15.6 s, as a second finding that could lack five-tuples. With all hosts running it was right.

## Causes
Replaying the locator's input showed two faults, the first of which had been hiding the second.

**The silence waited for hosts that could not speak.** The ToR was named once *every* rack-mate had reported a silence, or else after 10 s.
An agent needs 4.5 s without trouble to report one, so the killed and the paused host never did.

**The gaps were tried before they were all in.** A total loss shows no gaps until it ends. Then each pair of hosts finds its own, within a few hundred
milliseconds. The first trial saw two receivers' losses and none of their rack-mates', whose heartbeats said they had nothing to report. That was true:
they did not know yet. A finding from the silence usually takes these hits before any trial. But a 4 s outage with two hosts down has no silence,
and gave the same false blame. So did an 8 s one in which the rack paused for a second.

## What changed
| Rule | Why |
|---|---|
| A rack-mate that is down or in trouble is not waited for, unless its probes are seen to get through. One that is merely unheard gets 3 s. | It is no witness. The 3 s are for hosts that return one by one from an outage of the collectors. |
| A host counts as in touch only after 5.5 s of the silence without trouble. | An outage of 4.55 s may be reported by one host alone, whose link was then named. This moves a dead host link from 6.2 s to 6.6 s. |
| A pause or restart shortens a silence, and no longer voids it. | A silence begins when the agent wakes, so it touched the pause for ever, and was never judged. |
| Lost trains are not tried while most of them came late and in the last second. | This is the second cause. Hits that come on time do not wait: a 2 s outage takes 2.7 s, as before. |
| A host that is cut off both ways, with no witness in its rack, gives a shortlist with the ToR. A rack-mate that returns narrows it. | Its cable and its ToR lose the same probes. |
| A deaf agent's silence gets five-tuples that its peers traced to it. | It cannot know what it missed. |

The wait for witnesses looked like the place to fix the second cause, since it ends 10 s after a fault's start. It would not have helped: it goes by heartbeats, and those were current.

## Dead in one direction
With all four links into a ToR from above dead, the ToR was named, though its hosts reached each other and everyone else. It now takes lost trains *from* the rack too.
That exposed another error. The first uplink's finding takes every untraced hit. What is left are a few dozen traced ones, mostly of the receivers that reported first,
and in one run of two they named a healthy host link. So lost trains no longer convict a host's link if all of them may have taken a dead uplink of its ToR.

## Results
`lab run` on 4 cores, 26 hosts, one run each unless stated. "Down" is one host killed and one paused.

| Case | Before | After |
|---|---|---|
| ToR dead for 10 s, two down | 5 false blames, 15.6 s | 7.1 s |
| The same, in-band | 12.5 s | 12.6 s |
| 4 s, two down | 1 false blame, ToR and three links | 4.7 s |
| 8 s, the rack paused for 1 s | 1 false blame | 9.3 s |
| All links to its hosts dead, two down | a finding for each link, 8.3 s | one for the ToR, 7.0 s |
| All links from its hosts dead, two down | 8.7 s | 7.0 s |
| All uplinks dead inwards | ToR falsely named | all four named in 7.5 s: see [sibling-faults.md](sibling-faults.md) |
| Rack of two, one down for most of the fault | 1 false blame | **a shortlist** |
| Rack of two, one back for over 4.5 s of it | not run | 10.7 s |
| Rack of one, ToR dead | both directions of the cable named, one falsely | **two shortlists** |
| Rack of one, cable dead both ways | both directions named | **two shortlists** |

The last row is the price of the one before: the two give the same reports. Applying the cable-or-ToR rule to shortlists too merged the two findings in one replay.
In the other it left a pair with an arbitrary uplink, so it was dropped.

`scenarios/ports/dead-switch-tor-hosts-down.yaml` has the first and third cases, and `TestDeadToR` one for each rule of the first table.
