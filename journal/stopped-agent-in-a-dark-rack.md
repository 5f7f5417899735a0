# One stopped agent in a dark rack made every drain unknown

**The fixes and tests of this entry are only in [a patch](work-kept-as-patches.md).**

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A rack without power is exempt from showing a way, or it would stop all drains. If one of its agents had been stopped before, as for a repair, the rack did not count as dark. This was shown in a unit test only.

**Cause.** `darkRacks` left out hosts whose agents never ran, but not those that were stopped. The page for a dark rack leaves out both.

**Fix.** It leaves out both. A rack whose agents were all stopped is still not dark.

**Test.** `TestARackIsDarkOnlyIfAllOfItsAgentsHaveFallenSilent` has the case.
