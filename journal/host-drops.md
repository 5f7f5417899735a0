# Telling a host's drops from its cable's

## Problem

A probe that the host drops looks like loss on the host's cable. The first design read `rx_dropped`, one level of devices and a dump of
all qdiscs, and had met only veth and TUN. Read against Linux 6.1 and 6.12 and their drivers, it was wrong in both directions.

## Where arrivals are read

The ring used to listen on the interface that holds the address. Anything that drops between the NIC and that interface, such as a tc filter under a bond,
was then the cable's. With an address on `lo`, it saw each probe once for every layer. It now listens at the bottom of the stack, where
`__netif_receive_skb_core` has already taken one VLAN tag off. With two tags it listens on the outer VLAN. What upper devices drop on the way in no longer matters.

## `rx_dropped`

It is the sum of two counts. The stack's is harmless: unknown protocols and VLANs. The driver's can be a full ring.

| driver | a full ring shows in | the port's buffer in |
|---|---|---|
| ice, iavf, mlx4 | `rx_dropped`, and by itself in `ethtool -S` | ice: `rx_dropped.nic` |
| ixgbe | only `ethtool -S`: `rx_no_dma_resources` | `rx_missed_errors` |
| mlx5 | `rx_out_of_buffer`, which reaches `rx_missed_errors` or `rx_dropped`, by version | `rx_discards_phy`; in 6.12 nowhere else |
| ena | only `rx_dropped` | |

ice copies its hardware counters to the interface from a watchdog, but `ethtool -S` refreshes the ring's. For these drivers the agent reads the driver's own count, and ignores `rx_dropped`.
That read can be a firmware call, so it is made every 5 s, and each second while probes go missing. None of this has run on the real NICs.

For other drivers, the options:

| rule | result |
|---|---|
| Blind above three times the usual rate, which fades while probes go missing (the first design) | 12/s more on top of 500/s named the cable. Beside 20 harmless frames/s, a lasting cable fault closed itself after two minutes |
| Count the harmless frames exactly, with a second tap | Not built. It needs to know which frames the stack will have no handler for, and helps only drivers that the table can list anyway |
| Regress discards on missing probes | Not built. A counter that lags a second has no slope, which would convict the cable |
| **Compare the rise above a baseline with the number of short trains** | Both cases come out right |

The device cannot have dropped more probes than its counter rose by. So the baseline is learnt only in clean seconds, never fades, and there are three answers: the device, not the device, or unclear.
My first thought was to go blind when unclear. But one lost probe is always unclear beside 20 uneven discards a second, so a fleet with stray frames would have seen no floor fault.
Unclear and sparse now vouches, and lists the host beside its link. Unclear and dense goes blind, if the counter rose by half the loss or is ten times as large.

Two things went wrong. A moving average took 20 frames/s that had begun 5 s before the fault for a mean of 5 with a large variance, and gave a false `overload`; the baseline now starts afresh after two seconds outside its range.
And with 500 random discards a second, 5 of 200 simulated hosts underestimated the spread and cleared the device for a tenth of the time. Only a steadier-than-random counter may now clear it when it is that large.

## Qdiscs

fq_codel drops at the head, after the send has returned and perhaps after the sender has vouched. While a qdisc is not empty, the agent asks its sockets (`SIOCOUTQ`) whether any holds a packet for 20 ms, and does not vouch if so.

[The tap described next has been replaced.](harmless-to-the-server.md) Any qdisc drop used to silence the sender for 2 s, so a host with a busy bulk class never vouched. Transmit timestamps would mark only a train's first segment. Instead a second tap, on outgoing packets at the port,
checks that every byte of each send got past the qdiscs. A tap makes the kernel clone all that the host sends, so it is open only from a qdisc's drop until a minute after the last.

## Routes

Sockets are bound to the address's interface, or one NIC would send for all. With no route there, IPv4 assumes that the peer is on the link, and would send ARP for thousands of them; so the agent looks routes up itself and refuses those sends.
Peers under the same longest prefix share one lookup.

A missing route is not trouble by itself, since BGP withdraws the routes to a dead peer on every host at once. It becomes `host_route` when an acknowledgement cannot be sent: that peer is alive.
A gateway that answers no ARP is also what a dead cable looks like. It is the host's only if it has never answered, or another answers on that interface, and the host still hears its peers.

Two wrong routes look right from the tables alone, and each got the host's cable named for 100% loss when I tried it. With a netmask that is too short, peers answer no ARP, as dead ones would not;
but the host hears them with a lowered TTL. For an address on `lo`, no interface is the right one; but no probe ever arrives by a management port, and acknowledgements stop. A route that is merely asymmetric proves itself in 3 s.
So the ring samples one arrival in each tick, for its interface and TTL.

## Cost

The netlink library asks for every virtual function's counters with each link, and dumps the qdiscs of all interfaces. Asking for one link and its root qdisc takes 47 µs, and 51 µs beside 500 interfaces with 8,500 qdiscs.
The root's drops include its children's. Through a second netlink library the same reading took 740 µs in the benchmark, nearly all of it in the Go scheduler.

## On Debian's kernel

The first virtual machine passed every check, and one of its hosts had never got a probe out. Its ipvlan was in layer-3 mode, which routes each packet again on the parent, where there was no route. A later run named that host's cable.
Such an ipvlan now counts as able to drop unseen, and the script checks that what is sent arrives.

## A taken port

Skipping its windows would have left a gap in each pair's rotation, and a question from the receiver each time. The agent has `CAP_NET_RAW`, so it builds those packets itself and sends them from a raw socket.

## Foreign UDP

The filter took anything from a probe's source port, in case the destination port had been flipped. Such a packet must now also begin with a block and its complement.
I first asked that of strangers' packets to the agent's own ports too. The lab's floods then went unlabelled, though they do fill the agent's sockets, so that holds only while another program shares those ports.
