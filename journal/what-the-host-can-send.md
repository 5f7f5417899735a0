# Missing addresses, rails, and slow replies to traces

The plan is made from the topology. Three ordinary things that it does not show cost far more than they should have.

## A missing address

Linux drops a static IPv6 address when its link bounces. The agent then failed five times and exited, and IPv4 went unwatched too.
It now probes from the addresses that it has, reports `host_route` without ceasing to vouch, and opens its sockets anew when the set changes.
That costs the verdicts of the last 2 s. Adding and removing sockets in place would keep those, for a second way to do all that opening does.

## Rails

Where each NIC has a route only to its own rail, half the planned pairs have none. Those sends were refused, each refusal voided its part of the tally,
and so `status` called every link unwatched while probes crossed them.

A rack that an address has no route to now leaves its plan. That alone would leave each link an eighth of its probes on eight rails.
So the rate goes to the address's other racks, but only if another of the host's addresses does reach that rack. Without that condition, hosts that had lost
their way to most of the fleet would all turn their whole rate on the few peers that were left.

## Slow replies

A trace waited 50 ms for each of two rounds, and a switch that took 200 ms left a shortlist. A longer fixed wait would slow every trace with a silent hop.
The wait is now one and a half times the second longest of the last 32 replies, from 50 to 800 ms. Surveys teach it before any fault does.

A reply is timed from the latest round, though it may answer the first. Timed from the first, each lost probe whose repeat was answered would look like a slow reply,
and the wait would climb by itself.
