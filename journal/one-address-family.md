# A port that lost only IPv6 was only listed

**Found by** an independent test on dual-stack Linux routers: 0.3% of IPv6 lost from a leaf to a server gave a list of four links.

**Cause.** A host has one address in each family, and the search takes each for an end of its own. So the port seemed to pick half of its pairs. That costs a penalty for each pair, and more on a host's link,
and a spine's link that picks the same pairs fitted as well. Its hits also looked lopsided, since all were for one of the port's two ends.

**Fix.** Where the hits are of one family by 20 to 1, each site is also fitted as a fault of that family, at almost no cost. The other family's traffic no longer counts towards a misfit.
The fit applies only from a tenth of the trains on, as picking does: on a host with one address, the fleet's share would halve the exposure, and could make background loss look like a fault.

**Attempts that failed.** The first only kept the switch from being a rival. The log then showed that the best verdict was not at the port at all.
The second scaled the site's traffic by the fleet's share of the family. With 500 hits, an error of a few percent in that was a misfit again. It now adds up the site's own traffic.

**Test.** `TestAPortThatLosesOneAddressFamilyIsNamed`. The script passed in its one run since.

**Other cases of the same report.** A port that drops all IPv6 was named, and so was one that drops everything for 30 ms every 3 s, in one run each. Nothing was changed for the latter, which was reported to fail every other time.
A spine that discards IPv6 for one rack gave a list in one run, and the spine in a later one, as it does with IPv6 alone. Between the two, inquiries stopped drawing five-tuples across networks, which is the likely reason.
