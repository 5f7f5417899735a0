# Tests kept a fault's hits from being traced

**Found** by tracing the floor faults that 128 virtual runs of seed 189473357 left with a long list or no finding. In eight of the ten that were looked at closely, a third or more of the warnings had no trace at all.

**Cause.** After three unanswered traces, an agent leaves the switches' answers to tests. Only an answered trace of a hit ended that, and it sent none. So it lasted for as long as tasks kept coming.
They did keep coming: an untraced warning points only at its hosts' links, and has those tested. The volleys that watch a black hole elsewhere had the same effect, although they ask no switch.

**Fix.** A silence counts for one second, in which a switch earns another answer. A task that asks no switch holds nothing back.

**Test.** `TestHitsAreTracedAgainThoughTestsGoOn`.

**Cost.** A heavy fault's hits can take one answer a second from a test.

**Result.** With this and [the next cause](a-black-hole-kept-tests-away.md), that seed placed 539 of 577 faults in place of 534. It is the seed that the fixes were made on, and any change to agents shifts all timings, so that is weak evidence.

**Still open.** In a rack of two or three hosts with many uplinks, routine probes use nearly all of `--max-mbit`, and leave a test 2,000 to 3,000 probes a round. If another fault has also used up the answers of the one switch that tells the path, a floor fault keeps a list.
The search's first site was right or next to the fault in most such cases, but on too few traces to name it. An unanswered trace probably went to the switch that was asked most. That was not used, since a wrong guess would name a healthy link.
