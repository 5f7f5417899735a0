# A dead link hid a black hole for one pair of hosts

**Found** by a tester of the locator's fixes, on Linux switches. One of a leaf's four uplinks was dead and named. The leaf then discarded everything from one host to another. That got no finding in 5 of 5 runs. Before [dead links were cleared of naming their rack](dead-links-named-their-rack.md), the healthy far leaf was often named.

**Cause.** Any one lost five-tuple of the pair may have taken the dead link, so the inquiry doubted the hole however many were lost. With two uplinks it did not suppose one at all. A hole that was placed listed the dead link among its rivals, so that link's finding took its hits.

**Fix.** `hole/picked.go`. A pair that loses more in a row than dead links account for is set against two rack-mates in the same volleys. That needs no weights, so a drain or a second dead link cannot pass for it. If only the mates get five-tuples through, the link no longer explains the pair's, and is no rival of their outage. The sender's switch stays listed until a later one answers.

**Test.** `TestAPairThatIsCutOffBesideADeadLinkIsPlaced`, with the filter at each switch of the path. `TestPairsThatASecondDeadLinkCutsOffAreNotPicked` guards the other side.

**Cost.** Up to 192 more five-tuples in an inquiry for each of four pairs. The finding is mostly a shortlist, since the dead link's traces use up the switches' answers.

**Still open.** Hosts without rack-mates (`TestAPairWithoutRackMatesThatIsCutOffBesideADeadLinkIsPlaced`), and a `--max-mbit` that leaves no room for volleys. The search alone gives the pair's trains to the dead link.

**Failed attempts.** Lifting only the doubt beside dead links left the hole to the other doubts, which expect some of a pair's five-tuples to arrive. Starting the check from unanswered visits alone paged after 13 to 20 s, so an inquiry's own losses start it too.
For hosts without rack-mates, a receiver in another rack with the same dead links on its paths was tried as the comparison. On three racks of one host, that reported 15 of 18 such holes in place of 6.
But further dead links into the pair's rack then passed for a picked pair, and gave a list of healthy links in 6 of 6 cases. It was taken out again.
