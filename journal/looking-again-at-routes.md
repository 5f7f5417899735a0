# A healthy host went blind

**Found by** independent tests of probing and of hosts in the field, on real agents. In each case a fault on a working link was missed, or a link was blamed.

The monitor trusted the kernel to announce every change, and took trouble on one interface for trouble on all.

| how it showed | cause | fix |
|---|---|---|
| After an IPv6 router's failover, or a late advertisement | The kernel announces neither | Lookups that found no route, or a silent next hop, are repeated up to twice a second (`hostnet/recheck.go`) |
| A redirected gateway fell silent, and the cable paged | Routes do not show redirects | The real next hop is looked up for a few pairs whose acks are late |
| Bursts of others' routes | Each overflow of announcements counted as a flap | A wrong route loses whole trains, so only those are excused. Links have a socket of their own |
| Containers that come and go | Any interface with a gateway lay under a routed address | A virtual one needs a route that holds a peer |
| A dead NIC beside a busy one | Probes that wait for ARP looked held in the other's qdisc | Each address is asked by itself |
| A dead rack-mate of a busy host | The same, on one NIC | A probe that seems held turns the kernel's stamps on, and those decide |
| A small MTU on another NIC | One MTU for the host | One for each address |

**Tests.** `hostnet/nexthops_test.go`, `TestAProbeThatWaitsForADeadRackMateIsNotHeld`, `TestUnreadChangesOfRoutesExcuseOnlyWholeTrains` and `TestASmallMTUIsOnlyItsOwnAddresses`.

**Cost.** One more netlink socket, and a few lookups while something is wrong.

**Left.** Behind tbf, cake or netem, stamps do not stand for whole trains. A dead rack-mate there still gives a busy host `send_drops`.
