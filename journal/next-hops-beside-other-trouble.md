# The new judging of next hops broke other cases

**Found by** an independent test of [that change](judging-silent-gateways-again.md), on real agents, before it was released. 0.5.0 paged the faults of the last three rows, and no healthy link in the first two.

| how it showed | cause | fix |
|---|---|---|
| One silent leaf of a dual-homed rack paged healthy links | Linux by default picks a leg for each peer. Those behind the silent leg never answered, and so were left out as dead | If nearly all missed visits go to such peers, all visits are compared, before and after |
| An outage beside a silent gateway paged | It passed for a cable that had come back dead | A gateway that was the host's trouble before the outage stays so |
| `verify` blamed a cable while the route pointed at a rack-mate for 0.15 s | A gateway on trial vouched | One that is a peer does not, until it has forwarded |
| Amid bursts of routes, `between` said `clean` over a blackout | The loss was excused, and the tally still claimed its time | The tally gives up that time. The blackout can still go without a finding |
| A cable that died beside a mistyped route did not page | Its silence passed for peers that had given up on the host | Peers that have had its probes do not give up, so that holds only if no visit was acknowledged |
| Behind VRRP, a black hole from the agent's start never paged | Each virtual address is a gateway that delivers no probes | It is the host's trouble only if the gateway is a peer, or the loss began with it. Otherwise the host is listed beside the link |
| A stale entry for one rack-mate hid loss on the host's cable | Nothing that the address sent counted | While routed visits are acknowledged, only what goes to that peer is void |

A way out that dies in a pause [needed more](past-the-neighbour-table.md).
And `ip neigh flush` gave healthy hosts `host_route`, since the kernel announces each entry as failed before it deletes it. A peer's deleted entry is now no silence: `TestAFlushedEntryOfAPeerIsNotInDoubt`.

**Tests.** `engine/beside_test.go`. The earlier tests had legs that were picked by five-tuple, and one trouble at a time.

**Wrong turns.** The excused blackout first counted as dropped sends. That voided its other visits too, and none of three blackouts was found.
The last fix passed its test, and changed nothing on real agents: where counters lag, a sender takes its word back for any trouble of the address. Tracing that showed another bug. In one run of five the stale entry paged the leaf, since the agent sampled one arrival in each tick, and none had been the rack-mate's. That cause is inferred. It now samples one unrouted arrival too: `TestARackMatesRareProbeIsSighted`.

**Cost.** A gateway that is mistyped as a machine without an agent, from the agent's start, pages the host's link with the host beside it. A tally counts the probes for an unreachable rack-mate as sent.

**Left.** A host that cannot reach one rack-mate still reports nothing that it misses itself. Its acks to that mate are lost, and a tally cannot say that it listened to all but one.
