# A third floor fault was put down to the other two

**Found** in run 107 of seed 189473357. Three uplinks of one leaf lost 0.03% at once, just after a drain. Tests named two. The third had 34 hits and a verdict of its own, and got no finding.

**Cause.** The veto opens no finding whose hits others may all have caused. It asks that of each hit, and never whether the others can account for so many. While routes are unsettled, any earlier finding will do. Few of these hits were traced, so it stayed unpublished for good.

**Fix.** A finding with 20 hits or more, which the search has at one place after 4 s, is published unless one of those others gives such hits three times as fast. Its list has their places too, so it cannot miss the fault if the hits were theirs after all.

**Test.** `TestAFaultThatOthersCannotAccountForIsListedWithThem`. The run now pages, with a list of 38 links.

**Failed attempts.** Comparing the findings' hits did nothing, since follow-ups had given the other two four times as many. Nor did comparing all hits a second: one of the others was a heavy fault, which takes no single probes.

**Cost.** One fault can page twice if the search splits it. In 40 runs that had failed for any reason, four findings were held back in this way for over 3 s, and only this one was at one place.
