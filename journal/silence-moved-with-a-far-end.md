# A doubtful load moved a cable's silence

**Found** by an independent test of the operator's tools. A host's cable was silenced by its switch's port. One load shifted the rack's names and changed its addresses, and the silence moved to the next port.

**Cause.** A load is refused if it leaves a silenced device in doubt. Only the end that the operator had typed counted as silenced, though a cable's id rests on both.

**Fix and cost.** Both ends count, so such a load takes two steps.

**Test.** `TestALoadThatLeavesASilencedCablesFarEndInDoubtIsRefused`.
