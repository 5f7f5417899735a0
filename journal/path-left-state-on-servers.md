# `path` left state on servers

**Found by** an independent test of the agent beside servers' own firewalls, containers and sockets.

| how it showed | before | after |
|---|---|---|
| A viewer's `path` to a UDP service behind a stateful firewall | The shut service answered | 0 of 10 requests are answered, and the outcome is `clean` |
| `path` to a container's published port, before the flow began | The flow never reached the container | 450 of 450 datagrams do |
| A container's live TCP connection, by its outer five-tuple | NAT gave the probes another port, so it was never known | 5 of 5 are `clean` |
| A UDP socket with `IP_RECVERR` that is bound to its NIC, or any IPv6 one with `IPV6_RECVERR` | It got an error | Nothing is sent, and the answer says why |

## Causes

Probes went through a raw IP socket, and so through the output hooks. Connection tracking reads checksums only on the way in, so it took each probe for the start
of a flow, and NAT bound that flow. The socket was looked up as for a packet from no interface, which misses one that is bound to a device.

## Fix

Probes leave as whole frames on a packet socket. Replies make no entry, since an ICMP error never does. What is left is a reply that reaches a socket,
so `flowGuard.check` runs before each probe. It lists every UDP socket on the port, of both families, and refuses unless each that fits is known to ignore errors.

**The fix alone would have made a new bug.** With the true five-tuple on the wire, NAT hands the replies to the container, whose sockets the agent cannot list.
Reading the table takes `CAP_NET_ADMIN`.

| way to find NAT | result |
|---|---|
| Refuse UDP on any host that tracks connections | Not built. That is most servers, and their own flows are safe |
| Send the host an ICMP error that sockets ignore, and see whether it comes out translated | Not built. IPv4 has such types, but IPv6 tells a socket of every error |
| Send one with a wrong checksum | Not built. By the kernel's source, NAT drops it for any tracked flow, translated or not |
| **Send one whose quote ends after the ports** | Chosen. Tracking needs 4 bytes of UDP, while sockets and NAT need 8. So the send fails if the flow is translated, and otherwise nobody hears of it |

**The peer.** A probe reaches it only if a switch takes no TTL and the last one is silent. With `nf_conntrack_checksum` off, the peer then tracked it, for TCP and for UDP.
Holding probes back until the switch before has answered was written and dropped: it would never trace a fabric whose leaves are silent routers.
A probe that goes past a silent switch is now shorter than its header says, which tracking always rejects. The others stay well formed, since a strict switch might drop such packets.

## Cost

A live IPv6 UDP flow that has a socket, a translated UDP flow, and any UDP socket before Linux 5.10 now give `unknown`. TCP is traced as before.

## Tests

`TestATraceLeavesNothingInConnectionTracking`, `TestAProbeThatReachesThePeerIsNotTrackedThere`, `TestAUDPFlowIsTracedOnlyIfNoSocketCanGetAnError` and
`TestASocketThatOpensDuringATraceEndsIt` run in real namespaces, for both families. The first three fail with the raw socket, whole probes, and no check of NAT, in that order.

## Left

- NAT outside netfilter is not found, nor any on a host that exempts `lo` from tracking.
- A socket that opens between the check and the reply, one round trip later, can still get an error.
- A TCP probe's random sequence number is among the bytes in flight once in about 10,000 times for each 400 kB of them. That sets the socket's soft error.
- Bonds, VRFs and Open vSwitch were not run.
