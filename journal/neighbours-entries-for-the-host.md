# Four more ways in which a host named its own link

All were **found by** independent tests on real agents, and 0.5.0 has them too.

| how it showed | cause | fix | test |
|---|---|---|---|
| A new Ethernet address paged the link towards the host | Neighbours send to the old one until they ask again | The host claims no arrivals from 2 s before it sees the change until 3 s after | `TestANewEthernetAddressShows`, `TestAHostThatMaySpoilItsNeighboursEntriesClaimsNoArrivals` |
| An output policy of drop paged the leaf, with IPv6 | It also drops the answers to neighbour discovery, so the leaf discards all for that host | While all sends are refused and no router delivers, the host claims no arrivals | The latter |
| A wrong permanent entry for 0.15 s made `verify` say `harmed` | Only the state at each reading was judged | Each change of address by a permanent entry voids the sends of that reading | `TestAPermanentEntryThatCameAndWentShows` |
| An IPsec policy without a security association paged the link | The kernel discards such sends without an error | The host is listed beside the link while `XfrmOutNoStates` rises. **It still pages** | `TestSendsThatIPsecDiscardsShow` |

**Not chosen.** Excusing loss while that IPsec counter rises. It counts every program's packets, for any peer. In a fleet that encrypts everything, one dead host would then blind all the others.

**Left.** A switch that keeps the old Ethernet address for over 3 s still has its link named. A real run with IPv6 and VRRP did that.
