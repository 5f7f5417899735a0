# Tracing a real connection

**Problem.** `between` speaks of all paths between two hosts. An application's owner asks about one connection, and under 16-way ECMP a faulty link
is on one in 16 of them. The answer needs packets with that connection's five-tuple, and those must not harm it.

## Keeping the probes from the peer's socket

| Option | Result |
|---|---|
| Only a TTL that runs out at the last switch | Not enough. Within a bridged rack, or behind a layer-2 access switch, a TTL of 1 reaches the peer |
| A malformed header, such as a short TCP data offset | Not tried. Switches have checks for such packets, and may drop them or hash them otherwise |
| A sequence number outside the window | Does nothing for UDP, and TCP answers with an ACK |
| **A wrong checksum, and no probe past the last switch's answer** | Chosen. Routers do not read it, and the peer's kernel drops the packet before it looks for a socket. Nothing is sent within a rack |

The first idea for the wrong checksum was to flip a bit of the right one. That can give 0, which UDP takes for "no checksum", so the value is
now a constant, and its complement where the constant happens to be right.

## Keeping the replies from the sender's socket

The kernel hands an ICMP error to the socket that it quotes. TCP ignores one whose sequence number is outside the window, so the probes carry a random
one, which also tells the distance when a router quotes only 8 bytes. UDP ignores "time exceeded" unless the socket has `IP_RECVERR`.
An agent with only `CAP_NET_RAW` cannot filter the reply, so it asks `sock_diag` for that option and refuses. The kernel does not show the IPv6 option.
Refusing every live IPv6 UDP flow was the alternative, and [was chosen later](path-left-state-on-servers.md).

## The same path as the connection

A raw socket is routed without its ports, so on a host with several routes the agent asks the kernel for the five-tuple's interface and binds to it.
IPv6 switches hash the flow label, which Linux draws for each connection. The agent reads it from one of the connection's own packets, and the
answer is `unknown` if none comes in a second. Neither of these two has been run on real routers: the FRR fabric is IPv4, and was run with one NIC a host.

The agent's ring was not used. Its filter takes only replies about the rotation's ports, and widening it would cost every host on every packet.

## The agent's own traces took every answer

The first version asked a silent switch every 250 ms, and passed on a healthy fabric. Beside a 1% fault it gave `unknown` in both of two tries, for the
very connection that crossed the fault. A Linux router answers each asker once a second, and the agent's traces of harmed trains took each answer as it came.
Those now give way while a flow is traced, as they do for `verify`, and a silent switch is asked every 50 ms.

## Measured

`TestOnCallsNextQuestions`, with 8 hosts and 20 FRR routers on two cores: 100 of 100 live TCP connections had the routers' own links both ways, none was reset,
and no host counted a TCP checksum error. The 100 commands took 13 s, with the test's own look-ups. The leader's part takes 14 ms among 3,990 hosts (`BenchmarkFlow`).
