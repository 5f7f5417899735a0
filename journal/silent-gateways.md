# A silent gateway, or a cable that is dead one way

## Problem

A leaf whose control plane restarts goes on forwarding, and answers no ARP. When its hosts' entries expire, their own kernels discard the probes.
On Linux routers, 25 s of that paged all three healthy cables of a rack, and a shortlist besides. A permanent neighbour entry with a wrong Ethernet address paged its cable too.

The agent took a gateway that had once answered for the cable's business, because a cable that is dead on the way out silences the gateway too.
In both cases the host hears its peers, gets no acks, and has a failed entry. So the present state cannot decide it.

## Options for a gateway that falls silent

| option | verdict |
|---|---|
| Never vouch while the entry is unresolved | A cable that dies as the kernel begins to ask leaves 3 s of loss, and a visit takes 2.4 s to be given up. That fault would be hidden for good |
| Send a packet to the host's own address through the gateway's last Ethernet address, as BFD echo does | It proves the cable when it comes back. But a switch may discard packets with equal addresses, and its cables would page again. Not built |
| Confirm the entry from acks, with `MSG_CONFIRM` | The prober would change how the host behaves, and hide trouble that its other traffic has |
| **Go by which came first** | Chosen. It sends nothing |

The kernel goes on using an entry for the 3 s in which it asks in vain. A dead cable loses the probes of that time, and a silent control plane does not.
So the sender keeps 6 s of counts of visits and acks (`sender/acked.go`), and the first reading with a failed entry looks back (`engine/gateways.go`):

| visits while the kernel asked | answer |
|---|---|
| Under half of one leg's share were missed | The host's: `host_route` |
| More, and with a single leg all | The link's, as before |
| Anything else, or no visits since the carrier came back | The link, with the host beside it |

Peers in the host's own subnet are not counted, since they need no gateway and can be most of the traffic.

## A permanent entry

The ring shows the Ethernet address that routed probes arrive from. An entry for that address is right. An entry for another may be right too, as with VRRP or an anycast gateway.
So a mismatch is put on trial from the moment that it appears: it is the host's trouble while visits are missed, and is cleared once they are answered.
Later loss names the link with the host beside it, since a virtual address can change unseen. Asking the gateway by ARP would tell more, but entries are often pinned because it does not answer.

## Cost

The neighbour table used to be listed only for a gateway that had not yet answered. Now a reading also drains a netlink socket, which is one system call, and lists the table if a gateway's entry changed.
That socket is not the one for routes: there, an overflow from a flush of many neighbours would leave the host unvouched.

## Results

Real agents on Linux routers, nine hosts:

| case | before | after |
|---|---|---|
| A leaf answers no ARP for 25 s | Three cables and a shortlist page | `host_route` for its three hosts |
| A leaf answers one host's neighbour discovery no more | Not run | `host_route` |
| A stale permanent entry | The cable pages | `host_route` |
| The way out is dead for 22 s, and the entry expires meanwhile | Not run | That link, alone |
| The same with a right permanent entry | Not run | That link, alone |

Tests: `TestLossIsTheHostsIfItBeginsWithTheNeighbourEntry`, `TestAGatewayThatFallsSilentOrIsPinnedElsewhereIsInDoubt`.

## Wrong turns

- I first counted a visit as answered if its stream was acknowledged in time. Acks are cumulative, so in a small fleet the next visit's ack covers a lost one. With two legs, three of six cases got the wrong answer. Each visit's own ack is counted now.
- A NIC without carrier has a failed entry too, which listed the host beside a fault on its other NIC. An address that is down or hears nobody now raises no such doubt.

## What is left

- A cable that dies while its gateway is already silent looks the same to the host. It stays `host_route`.
- So does a way out that is dead before the agent starts.
- If all of a host's peers have lost their gateways first, it sees total loss before its own entry fails, and vouches. Those peers do not, so that convicts no link. This was not run.
- The 3 s are the kernel's default. With far shorter `retrans_time_ms`, a cable that dies just before the kernel asks can pass for its gateway.
