# One rack-mate out of reach hid all loss towards a host

**Found by** an independent test of the fixes for silent next hops, which had brought it. An independent reader then saw that an expected failure excused it.

**Cause.** An address went on counting arrivals only if visits through the doubted next hop were acknowledged. For a rack-mate those are only the visits to that one peer.

**Fix.** It also goes on while visits through routers are acknowledged. The host is then listed beside any finding for its link.

**Our wrong guess** was that the rack-mate's unanswered visits would now page. In eight runs on real agents, in both families, the trouble alone paged nothing.
Two of those had a fault on the way in, which paged both times. In one it got only a list, at a fifth of its rate; that is not traced.

**Test.** `TestLossTowardsAHostThatCannotReachARackMateIsReported`, which fails without the fix.
