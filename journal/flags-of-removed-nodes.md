# Replaced collectors ignored their flags

**Found** by independent tests. After three nodes were added and three removed, flags that every node had never took effect.

**Cause.** A majority was counted only when a node's flags changed, and a removal changes none.

**Fix.** Nodes offer again when the members change, and the flags of a removed node give way to a majority.

**Tests.** `TestTheFlagsOfRemovedNodesGiveWay`.

**Rejected.** Always following the majority would drop, at an upgrade, flags that an old release took from one node.
