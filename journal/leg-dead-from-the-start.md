# A leg that is dead from the start is taken for a wrong gateway

**Found by** an independent test of real agents. One leg of a routed, dual-homed host dropped every frame from before its agent started. The host got a `host_route` warning, and no link was named, in 5 of 5 runs. The same leg pages if it dies later.

**Cause.** A gateway that has never answered ARP is the host's trouble, unless the host hears nobody. This one hears its peers on the other leg.

**Not fixed.** The candidate was to spare the host whenever nothing arrives on the gateway's own interface. But a leg with a wrong address or gateway has no routing session, so its switch sends nothing down it either.
Two pairs of network namespaces, each with one datagram sent to the gateway, showed the host the same after 4 s:

| case | neighbour | carrier | received | errors and drops | sent |
|---|---|---|---|---|---|
| The cable drops every frame | `FAILED` | up | 0 | 0 | 3 |
| The cable is sound, and the host has the wrong subnet | `FAILED` | up | 0 | 0 | 3 |

So that rule would page for a good cable whenever a leg is misconfigured. LLDP would tell them apart only where switches send it, and its absence proves nothing.
Losses towards the host do not decide it: a static route to a misaddressed leg gives those too. The warning stands, and names the gateway.

**Test.** `TestALegThatIsDeadFromTheStartGivesEvidence`. The host is [now listed beside the link](vouching-for-each-nic.md).
