# A wall clock that no one node sets

## Problem
The [timeline](fleet-timeline.md) freed onsets and retention from wall clocks, but a search for `clock.Wall` found the leader's own still deciding:
which silences are in force, whether a new one is a lift, which certificates a revocation covers, whether a host's certificate has expired,
how long a drained link is watched, and a finding's dates. The clock of whoever ran `silence` decided too: two hours slow, `--for 1h` lifted everybody's silences.

## Options
| | |
|---|---|
| Put each use on the timeline | People and certificates speak in dates, and a timeline that began on a wrong clock stays wrong |
| The median of the nodes' clocks | Right for one wrong clock of three. With a node down there is no middle, and a lone node has only its own |
| **The median, with the last value as a tie-breaker, and a wait for steps** | One function, which every use calls |

The leader compares the clocks each second. Followers copy the result with the timeline, so a new leader has it from its first moment.
A step counts at once if no clock is left behind, or if it returns to the timeline. Otherwise it must last a minute: longer than the
steps that a faulty time server causes and takes back, and short enough for a lone node whose clock was just put right.
`silence` now sends a length. Revocations have a third clock, the issuer's: see [revoking](revoking.md).

## After every node reboots
Two clocks that jumped ahead alike, and one that fell behind, look the same from the three nodes. No rule on those three guesses can get both right:
taking the lowest would only trade the one error for the other. Agents that ran on do know the timeline, and they call every 2.5 s at most.
So an agent that finds no leader sends its reading in a header, and a leader whose guesses differ waits up to 3 s for one.
Agents only pick among the nodes' guesses, so a lying agent cannot move the timeline anywhere else. If they all rebooted too, little evidence is left to line up.
