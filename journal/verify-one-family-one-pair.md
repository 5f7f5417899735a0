# `verify` and `probe` gave wrong answers

Found by independent tests of locating, of the clients and of the agent, on Linux routers.

| how it showed | cause | fix | test |
|---|---|---|---|
| `clean` for a port with an open finding, which lost IPv6 alone | It tested between the first racks that had a path, in whichever family those were | Each family is tested, side by side, and the worse counts | `TestALinkThatFailsForOneFamilyIsNotClean` |
| `clean` for a port that lost one pair's packets | The finding's five-tuples were traced first, but then chosen like any other | They are chosen first. That alone still gave `clean` on routers, where the link was one of a list and only four of its five-tuples were tried. Now more are, until one crosses. If some may cross a link that an open finding has, and none was sent, as when their host is paused, it is `untested` | `TestALinkThatHarmsOneListedPairIsNotClean` |
| `harmed` for the uplink of a rack with a dead server, in 1 of 19 tests, and never `clean` | Traces towards that server got no answer from its switch, so they seemed to die on the uplink | Hosts with a faulty cable take part only if there are no others. Lost five-tuples that one host accounts for blame no link | `TestADeadHostIsNotHeldAgainstItsRacksUplink` |
| `probe` printed 0.5% lost, and exited 0 | Probes that a firewall refused count as dropped by a host but not as sent, and filled the gap in the sum | Any loss that stands makes it unclean | `TestProbesThatAHostRefusedHideNoLoss` |
| Under a cap, `untested` with no word on it | The limit was named only if it left under 100,000 probes | It is named whenever it has cut the probes | `TestWhatATestCannotJudgeIsSaid` |
| The result of `verify FINDING` joined only that finding | | It joins its cables' other findings, as `verify PORT` does | `TestAFindingsTestJoinsItsCablesOtherFindings` |

## Cost
On a dual-stack fabric each family gets half of the spare rate, so a low cap leaves a looser bound.
