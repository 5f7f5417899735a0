# A host's dead way out also paged its leaf

**Found by** an independent test of hosts, on real agents. 0.5.0 has it too.
A rack is one subnet, one host's way out drops everything, and the leaf keeps its entry for that host. The cable pages. Once the rack-mates' entries for the host failed, a second finding named the leaf.
A later test paged the leaf with no bad cable at all: by a host's own firewall, and by two rack-mates that could not resolve each other from the start.

**Cause.** The mates' kernels discard their probes for that host, and the mates vouched for them, while routed probes still arrived.

**Fix.** Probes for a peer on the link whose entry has failed are no evidence, while other peers answer. Tests send it nothing. The same holds for a permanent entry whose peer has never been heard.
A host that nobody answers still vouches, so the finding for its own dead cable goes on.

**Tests.** `TestVisitsThatTheKernelDiscardsForARackMateAreNoLoss`, `TestAPermanentEntryForAMateThatWasNeverHeardMayBeWrong`.

**A failed attempt.** At first the mates only stopped reporting those visits. That passed an engine test, but on real agents the leaf was named as before: their parts in the leader's tests still vouched.

**A second mistake.** The fix first excused any peer on the link. A review saw that a dead trunk within a subnet, or a switch that stops bridging, would then lose its finding. So the peer must be in the host's rack, and be the only silent one unless another on the link answers (`TestPeersThatATrunkOrTheSwitchMayHaveSilencedStillCount`).

**Cost.** A switch that drops all frames between just two rack-mates, ARP included, is seen only until their entries fail.
