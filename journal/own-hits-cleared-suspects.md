# Wrong places: what was done, and what was not

**Found by** a review of 480 random runs, 4 of which had a wrong place. Its diagnosis: the veto shows that a suspect had other traffic, and not that this was clean.

**One way is closed.** Any nearby hit that crossed a suspect and kept off the claim's first site counted as such traffic, even the finding's own. That is harm which speaks for the suspect, and the review traced one of the four to it, by reading.
A claim's own hits now clear nothing. `TestAClaimsOwnHitClearsNoSuspect` shows it. Another way, a switch named again after its reboot, is in [switch-reboots](switch-reboots.md).

**One check at publication was not adopted.** The review built one: a link that the hits share stays listed unless its other traffic was vouched for and clean.

| | runs | with a wrong place | faults placed in time |
|---|---|---|---|
| Without it | 1,488 | 11 (0.7%) | 93.6 and 94.0% |
| With it | 720 | 3 (0.4%) | 92.7% |

The gain is within chance, and the cost is more lists than CI allows. The three that it left each had a dead or drained cable, so a check that works must know which routes were in use at the time.
Judging one takes about 1,000 runs, and the [second version](last-check-of-places.md) has had only 144.

**Still wrong:** leaves that discard the traffic between VRFs which the topology does not state. An inquiry finds two spines that pick pairs of hosts cheaper than six leaves that each pick three racks.
`TestLeavesThatDiscardTrafficBetweenVRFsNameNoSpine` is expected to fail.

## Five more, from CI

CI's 320 random runs then had five wrong places. Each came again with this round's rules for placing switched off, and no two share a cause:

| what was on | what was named |
|---|---|
| Floor faults on two racks' uplinks into one switch, just after a reroute | The next link up |
| A total loss beside a cable that routes had left; a flapping cable beside a rebooting switch | A list of the place that was out of use |
| Only background loss, in a fleet's first 3 s | A list, 20 s later, just after a failover |
| An uplink lost 0.1%, in a rack of two whose other host was behind a black hole | The remaining host's link |

**One attempt failed.** In the last, the veto first kept the uplinks and then cleared them. The guess was that the unreachable host's traffic did that, so hosts with unanswered visits were made to clear nothing.
Its unit test passed, but the replay named the same link at the same moment, and the rule was dropped. The log has a better lead: a test had lost probes on the faulty uplink in every round, and doubted only its rivals.
The [last check](last-check-of-places.md) now holds the search's place against such a test.

## What this round's changes to the locator did to placing

48 random runs of the fresh seed 21124015 placed 209 of 228 faults in time (91.7%), with no wrong place and 3 faults unreported. The old build finished 47 of the same runs: it placed 206 of their 226, and the new one 207.
So the seed is a hard one, and the changes neither help nor harm on such runs. That build lacked the later changes: those for the neighbours of a reboot, for a port that dies or recovers, and the one above.
