# The locator panicked beside a host that the topology lacked

**Found** by an independent test of discovery: a host was paused while the cabling was found, and `status` then said that the analysis had failed.

**Cause.** An `unlocated` finding keeps its hits when a topology gives it a link. A hit of a host that this topology lacks has no route, and the count of a named link's rivals walked the route of every hit.

**Fix.** Only hits with a route are walked. The others still count in the sample, so a rival's share is not overstated.

**Test.** `TestTheFirstTopologyMayLackAHostThatAFindingHit`. It leaves out a sender behind the fault. Leaving out a host of the faulty link's own rack never reached the panic, because the finding then only lists links. **Cost:** none.
