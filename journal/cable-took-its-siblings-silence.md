# A returning cable took its sibling's silence

**Found** by an independent test of the operator's tools. Two parallel cables were serviced in turn, and one load brought back the first and took out the second, which was silenced. A fault on the first then paged nobody.

**Cause.** The only cable left between two switches is taken for the only one before, so that both ports can be renamed at once. That rule came before the search for returning cables.

**Fix.** A parallel cable that leaves is remembered, and the rule passes over a cable on such ports.

**Cost.** Two ids are stored for each direction of such a cable, within the existing bound. One that left under 0.5.0 is not remembered.

**Test.** `TestACableThatReturnsAsItsSiblingLeavesIsNotTakenForIt`, which has the opposite case too.
