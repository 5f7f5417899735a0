# Lossy ports of two hosts listed their leaf's uplinks

**Found** by a tester, on kernel routers. Two of a leaf's three host ports lost 0.1%. One page listed the three healthy links from the spines, and neither port was in any finding. Floor faults on two ports of four did the same.

**Cause.** Traces say nothing for a host's link, so with two tiers and no earlier fault the search went by counts alone. One link from a spine then explains both ports' hits, and is picked before either port.
The search tries to replace each fault, but its best replacement was that link's sibling, which is just as good. The two ports, far better together, were never tried.

**Fix.** If a fault between switches keeps to a few hosts far more than its traffic does, their links are tried in its place, and as its rivals (`infer/ports.go`). The likelihood decides, as for any other set.

**Tests.** `TestLossyPortsOfMostHostsOfALeafAreNotItsUplinks`, and for the converse `TestLossyUplinksAreNotThePortsOfTheHostsThatReport`.

**Failed attempt.** Leaving out faults that pick pairs brought the bug back.

**Cost.** In one random scenario of 36 (seed 534999, run 19), a link that picks pairs was counted as more of an earlier fault in three timings of three, against one of three without this fix. In eight more timings it went unreported in seven with the fix and in six without, where the other two were over 15 s late. So the miss does not come from this fix. It looks at up to eight hosts. With five ports of six, the result was one or more lists that had them.
