# Findings that copied each other's sites without end

**Found by** a review of the locator's design, in a replay of a random run: one list of sites passed 512 entries 18 times. With trial patches it reached 16 million, and the leader stopped.

**Cause.** A finding that another covers takes in that one's published sites at each vetting. Two findings can cover each other in turn, and nothing removed duplicates, so both lists grew at every pass.

**Fix.** `widened`, which makes every such list, keeps the first of each site. The review's patch sorted the list once it passed 512; that leaves the growth below the bound, and the order says which site is likeliest.

**Test.** `TestFindingsThatCoverEachOtherDoNotCopySitesWithoutEnd`. **Cost:** none.

The same review found that `Settle` could drop a verdict in a dozen ways, and logged none. It now logs each verdict that stands, with an `outcome`.
