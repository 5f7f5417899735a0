# A load moved a rack's pause to another rack

**Found** by an independent test of the operator's tools, with real agents. `leaf1` was paused. One load gave the switches a domain, and put that rack's first host in its true rack. The paused rack probed again, and the other stopped.

**Cause.** The first of a ToR's hosts decided its new name.

**Fix.** Its successor is the switch that has most of its hosts and addresses. The same name under another domain settles a close case. No address decides alone, since that of a host's port moves with the host.

**Test.** `TestAToRsNameFollowsMostOfItsHostsAndAddresses`. **Cost:** none.

**MLAG pairs.** The same test lost the pause of a pair without addresses, when one load renamed it and its hosts' NICs. The ToRs' names now show that, or failing all else the order of a host's cables.
Test: `TestAnMLAGPairWithoutAddressesIsKnownByHostsWhoseNICsAreRenamedToo`.

**A regression**, found by an independent test. A load renamed a paused ToR and moved most of its hosts to another rack, and those that stayed lost their pause: the other rack's ToR won the count.
A ToR whose name is gone now passes over a switch that keeps its own name, or that is more like another ToR. Test: `TestARenamedToRIsKnownAfterMostOfItsHostsMoveToAnotherRack`.
