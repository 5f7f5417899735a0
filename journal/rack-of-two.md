# Heavy loss on a host's link in a rack of two was only listed

**Found** by an independent test on Linux routers. 1% loss on the way down to a host ended as a list with the links above its switch, in 6 of 8 runs, and in 7 of 8 more. At 0.1% the link was named.

**Cause.** The rival was a fault above the switch that picks just this host's pairs. It costs 30 to 40 more in log odds, but each side is credited for trains that nobody has vouched for.
The link got that by the upper bound of its site's count, and the rival by each pair's own count. The same trains were so counted in two ways, a few percent apart, and with 1,200 hits that was worth 90. The more evidence, the longer the list.

**Fix.** Where a rival picks the pairs of a host's link, those pairs' trains are the same for both, and credit neither. Pairs that the rival spares still count only once they have vouched.

**Test.** `TestAHostsLinkHasNoRivalThatPicksItsOwnPairs`. On the routers, 6 of 6 runs then named the link.

**Cost.** None seen.

**Wrong guesses.** That the rack-mate sends too few probes: the search never asked that. 28 virtual runs and the simulated fleet all named the link, the former by a test, which hosts without receive offload seldom get.
A test's log said "few witnesses", so a host's link was excused from being traced again. No test of that failed without it, and it was dropped.
