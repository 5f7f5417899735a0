# `path` took the other NIC, and was clean for a paused host

**Found by** independent tests of dual-homed servers, and of the commands that on-call uses.

**The other NIC.** For IPv6 TCP on a host with two equal next hops, `path` listed links that the connection did not cross, and said `clean` over a lossy one.
The agent asked the kernel for the five-tuple's route, but Linux picks such a route by the socket's own hash. A socket that is bound to a device differs in the same way, for IPv4 too.

The agent already waited for one of an IPv6 flow's packets, for its label. It now takes the interface and the Ethernet header from that packet as well,
and waits for one on IPv4 if the route has several next hops. A quiet IPv4 flow on such a host therefore takes a second longer.
Of 32 live connections, 0 of 64 ways now list a wrong link, and none of the 8 over the faulty link is `clean`. The test is `TestProbesLeaveAsTheirConnectionDoes`.

**The paused host.** Within a rack nothing is traced, and that case came before the check of the agent's state. So a paused host with a dead cable was `clean`
until its links' measurements ran out. The state is now checked first, and 0 of 10 answers are `clean`. The test is `TestAPausedRackMateIsNotClean`.
