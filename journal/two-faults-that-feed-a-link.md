# A healthy link was named for two faults that feed it

**Found by** CI, in runs 38 and 246 of its random virtual batch. It is a case of d1.

**How it showed.** Two floor faults were on at once, on ways into one switch. The search named a link out of that switch, and it paged.

**Cause.** Tests had lost probes across both true links, away from the named one, but had ended before they could name either. The last check looks for just that,
yet only for one link that nine in ten hits crossed, and here each had half. In run 38 it also threw those counts away, because a second finding, a mere list, had one of the links.

**Fix.** If no single link fits, two will do that nine in ten hits may have crossed between them. Each must have lost in tests, away from the place.
A list for fainter loss no longer accounts for such counts. The place is then published as a list with both.

**What failed.** The first attempt asked odds of e^12 of each link, as of a single one. That mended run 38 only: in run 246 one link had 10 short trains where under 2 were due.
Each now needs e^8, the odds at which a test clears a link. That choice was made with those two runs in view, so they are no evidence for it.
Run 246 then still failed, 8 s later: its leader was killed, and the next had no counts and named the link after all. What tests show against a place is now saved with the finding.

**Cost.** A true fault just beyond two others that no finding has placed gets a list. Both faults are still only listed, and that list pages.

**Test.** `TestALinkIsNotNamedForTwoThatFeedItAndLostInTests`. With one of the two lossy, or neither, the link keeps its name.
