# A link with a standing warning took its neighbour's fault

**Found** by an independent test in the virtual lab. A link had a warning for 0.005%. The link before it lost 0.03% for 2 s, and the first link paged in its place, 7 times in 10.

**Cause.** All of the new fault's hits crossed both links. The search finds a higher rate at a known fault much cheaper than a second fault. A test could have told them apart, but none began: every hit across a named link counted as explained, however little that link lost.

**Fix.**

1. Tests count a warning's loss as a part of the baseline, so it explains no more than itself.
2. A warning does not get the hits, or the rate, of a heavier fault that stands on its paths.
3. If its loss rises and the new hits crowd on a neighbouring link, the page waits 4 s for that link to be named. It then lists both.

**An attempt that failed.** With only the first part, a test named the right link in 3 of 5 timings, but the warning paged all the same in 4 of 5. Once it took the hits back, and the right finding was withdrawn.

**Results.** In nine timings of the scenario, six named the right link, two listed both, and one still paged the wrong one. The third part then asked that the neighbour fit better than the warning's link. It now lists one that fits nearly as well. After that change, none of 20 simulated runs paged without the faulty link; the nine timings were not played again.

**Tests.** `TestAStandingWarningDoesNotTakeItsNeighboursFault`, and the opposite case, `TestAStandingWarningPagesForItsOwnLinksFault`.

**Cost.** A real rise on the warning's own link is now and then 4 s late and a list. That list stays until the finding closes.
