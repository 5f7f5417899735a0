# Of two dead siblings, one got no finding

**Found** by a developer, in 2 of 24 virtual timings of `ports/siblings`. Two uplinks dropped everything for 3 s. One finding had the trains of both.

**Cause.** An outage is placed only once two deductions in a row have it. The second link first showed in the last deduction before the loss ended. The first link's outage then took every untraced train, and overruled the search, which had both links right.

**Fix.** If a dead link ends unplaced, a sibling that ends with it is left to the search too.

**Test.** `TestDeadSiblingsThatEndDuringAnInquiryAreBothPlacedOrNeither`. Both timings pass.

**Cost.** The search may name them later than the inquiry would have, or list them.

**Failed attempt.** Placing the second link at once, if the deduction before had its rows as strays. That mended both timings, but on another fleet it placed one link of two where neither had been.
