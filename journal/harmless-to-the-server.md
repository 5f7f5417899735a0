# Checking departures without a tap, the firewall rules, and the cost on a wire

The agent is a guest on storage servers. Two of its parts harmed their traffic, and its benchmark hid most of its cost.

## The tap

To tell whether a qdisc's drops were probes, the agent opened a packet socket on outgoing packets for a minute. The kernel copies zero-copy data for any such tap,
before the tap's filter runs. One unrelated drop took a 62 kB send from 6.8 to 14.8 µs. The floor is no cost at all, so the check must touch only the agent's own packets.

| option | |
|---|---|
| Count every qdisc drop as a probe | What came before the tap. A host with a busy bulk class never vouches |
| Turn the tap on only around the agent's own sends | Not built. It still copies some, and a busy qdisc lets probes out later |
| An egress BPF program | Not built. It needs more than `CAP_NET_RAW`, and runs before the qdisc |
| **The kernel's stamps on the agent's own sends** | 7.2 µs without the agent, and 0.4 more with it, as for any packet. The agent's own cost does not rise above the noise |

[Stamps were turned down once](host-drops.md), because only a train's first packet carries one. But nearly every qdisc, and every firewall, sees a train as one packet: it is cut up after them.
So a stamp is exact, unless a qdisc splits trains (tbf, cake, netem, taprio), or a device above the port does. The agent reads that from the configuration. Behind such a qdisc
it goes back to counting every drop as its own, which is a loss against the tap.

Stamps also show what the tap was never opened for: a bridge's firewall, and a hook on its port, drop without an error or a count. So they are always on where there is a bridge or an egress filter.

Three things shaped it:

- A send that waits for ARP is never stamped, so a dead neighbour would pass for the host's own drops. The agent asks for two stamps, on entering a device and on leaving by a driver, and counts only sends with the first alone.
- `mirred` clones a packet, and the clone has no socket to stamp. With an ifb the agent follows the filter, and reads the ifb's qdisc.
- My first test ran with offloads off. The bridge then cut trains up above its firewall, and 9 of 362 drops were reported as loss before a first packet was hit. Such a host is listed beside its link.

## The rules

They matched by port, in prerouting, so a forwarded flow on those ports lost its NAT. `fib daddr type local` would spare the way out but not the replies, which are addressed to the host.
They now also match two bytes of the payload: the format's version and its complement. One packet in 32,768 of a random flow on those ports would still match.

The rules that dropped probes after the ring had read them saved the agent next to nothing with GRO on, and took a third hook. They are gone.
I expected other traffic to gain from that, and could not measure it: the intervals are wider than a hook.

The rest pays only where the kernel tracks connections. A unit that loads once cannot know that, or see a flush, and the agent has no `CAP_NET_ADMIN`. So a shell loop looks every 5 s.
`nft monitor` would answer sooner, but prints every change, and a Kubernetes node makes thousands.

## The benchmark

A train crossed veth as one packet, and the receiver's interrupt ran in the sender's system call. That gave 2% of a core. With single packets and a NAPI thread it is 7 to 8%,
or 12% where software segments. GRO does merge the trains: IP sees 700 packets a second, of 36,900. A fifth of the thread's time is its own waking up, which a real interrupt pays less for,
and a fifth is freeing another core's buffers, which stands in poorly for a driver.
