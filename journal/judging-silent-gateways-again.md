# A silent next hop paged links, and hid a dead cable

**Found by** independent tests of probing and of hosts in the field, on real agents.

The agent judged a silent gateway once, from 3 s of counts, and an undecided one vouched. It now keeps the fate of each visit, and judges at every reading (`engine/silence.go`).
An address with a silent next hop vouches for nothing, unless the visits show that the loss came first. Where the host is deaf too, it vouches and is listed beside its link.

| how it showed | cause | fix |
|---|---|---|
| A NIC's reset paged its cable | Each end asks for the other only once a second after the carrier returns | No vouching for 1.2 s after an outage, or for 3 s while the gateway is silent |
| A flush or short timers hid a dead cable | It took 3 s of loss to count | A last run of missed visits that chance cannot explain is enough |
| A dead light leg became `host_route` | Legs were taken to have equal shares | The loss before the entry failed is compared with the loss after |
| Dual stack paged | The first family was judged only when the second failed | Each entry is judged as it fails |
| A resumed rack paged | No visits meant undecided | A host that hears its peers then has the fault |
| Many leaves at once paged | Peers' lost acks looked like a dead way out | That takes hearing routed peers all the while. Acks from rack-mates clear the cable |
| Proxy ARP, or a stale entry for a rack-mate, paged | Only gateways' entries were watched | A peer's own entry counts if that peer is heard |
| A gateway that is no router paged | Any answer was trusted | One that answers from an address that delivers no probes is on trial until it forwards one |
| A firewall against neighbour discovery paged the cable alone | The leaf's entry fails, which the host cannot see | While acks are late and nothing is delivered, a packet socket reads requests for the address. Repeated ones list the host |

**Tests.** `engine/nexthops_test.go` and `hostnet/nexthops_test.go`.

**Cost.** Evidence of 1.2 s after each outage. A cable that is dead both ways has its host beside it once the entry has failed.

**Wrong turns.** The firewall's finding lost its host for the 2 s in which it named the cable both ways, since only single links listed hosts.
With proxy ARP, the first version still paged a shortlist. It vouched until the peer was next heard, and could take an acknowledged visit for unreached. I changed both at once, so I do not know which it was.

**Left.** A way out that dies before the agent starts, in a pause, or behind a silent gateway is still `host_route`: no probe leaves, so none can show it.
Only frames sent past the neighbour table could, and those would also let a rack without a gateway ask about its losses. That was [built later](past-the-neighbour-table.md), for a pause only.
