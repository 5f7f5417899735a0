# Finding the cabling by traces

## Problem
With no topology file, all loss was one `unlocated` finding. Beside a standing 0.05% fault, a new 5% fault never paged. Few operators have a right file for thousands of servers.

## Choice
Package `discover` turns traces into a topology, and the leader loads it by the path of an operator's load. The locator has no second mode, and stable ids carry findings through every later name.

**Traces are ordered, not collected.** Turning on surveys in the flat plan would have given each trace its true length. But surveys follow the rotation, so a rack of one host gets few,
nothing can be asked again, and a host that is not placed has no rotation. Trace tasks do all three, and agents of 0.6.0 take them. With a file no task is sent, so probing is unchanged.

**Racks come from last hops.** The first hop may be an anycast gateway, which would make all leaves one. So a sender stands for its leaf, and hosts share a leaf if traces to them end at one address.
A rate-limited leaf makes the switch before it look last, so an address is a leaf's only if most traces go no further, and a way of even length must be borne out by the way back.

**Aliases.** What answers just before an ingress address is one switch. Before a loopback it is several. A switch tells its ports if its addresses split their predecessors into separate groups.
That resolves the tier above the leaves, and so on upwards. Two racks or two pods leave one address before each port, and there the /31 or /30 of both cables joins the way there with the way back.
Probing the switches' own addresses would resolve more, but sends traffic to their control planes, and was not tried.

**What cannot be resolved is refused.** With replies from the egress port, the rule joins all spines into one with parallel cables, and that model fits every trace. So a switch whose uplinks all lead to one other is a doubt.
So is an address that has no neighbour in both directions. Leaves that answer from loopbacks below spines that answer from ports give nothing to join by.

**Nothing is loaded half known.** A switch with k uplinks needs enough five-tuples each way that a k+1st would have shown, with one miss in 1,000 discoveries.
Silent hops are traced again. A cable that is dead from the start is placed between the switches at which traces stop on the way up and on the way down.

**The topology in use is the only state.** Each search starts from it, never joins two of its switches, and removes nothing for being unseen. That gives failover, drains and dead cables for free.
Rebuilding from a window of traces was the first idea. It needs the whole fleet traced for one new host, and forgets a drained cable.

## Figures
A model of Linux routers, with their limit of one answer a second for each asker (`go test ./internal/discover -v`):

| fabric | loopbacks | ingress ports |
|---|---|---|
| 12 hosts, two tiers | 7 to 8 s | 7 to 8 s |
| 18 hosts, three tiers | 9 to 11 s | 9 to 11 s |
| A rack of two under 8 uplinks | 38 to 43 s | 38 to 43 s |
| 4,000 hosts, 320 switches | 25 s, at most 165 answers a second from one switch | 31 s, 157 |

The last row takes 61,000 traces, and about 2 s of the leader's CPU in all.

## What went wrong on the way
- **A cable that is dead downwards hides its upper switch,** since the answers come back over it. Demanding dead ends on both sides failed on up to half of 25 seeds. A silence on the way up is enough.
- **Following up silent last hops never ended** for small racks on wide fabrics, because every trace to a rack competes for its leaf's answers. 4 of 12 virtual fabrics were not found in 110 s.
  A silence after a switch that is cabled to the receiver's leaf hides nothing. With that, partners in other pods, and more pairs under wide leaves, all 12 were. Two racks under 16 spines still took longer.
- **Standing faults starved the search** on FRR routers. The traces of harmed trains took every answer: 26 s on two tiers, and no end on three. Agents now hold theirs back during a first search: 15 s on three tiers.
- **The flat locator paged for background loss** while the search ran, in 9 of 23 virtual runs, and one such finding then became a list of healthy links.
  A new fleet's reports now wait in the store for the first search. Of 18 of those runs, played again, none paged without a fault or had a wrong place, and 82 of 83 faults were placed.
  Those runs used the virtual lab with no file, and with findings' addresses turned back into the lab's names.
- **Waiting reports gave wrong rates.** The flat plan sends at other rates, which the locator never learns. A standing 1% fault read about 0.34% in 13 of 18 virtual runs, with a range that left out the truth.
  On FRR routers those untraced hits also opened an extra finding in each of two runs. Light loss from before the first load is now left out: the rate was right in 18 of 18, and such a fault's `started` is the load.
  Dropping all earlier loss did no better, and would hide a brief outage.
- **LLDP brought a load for each leaf,** and each load restarts the locator. Names now come at most every 15 s.

## Floor faults beside three standing ones
Eight virtual fabrics of two and three tiers, with both kinds of reply. The standing faults begin with the agents, and six floor faults follow from 25 s on. No run blamed a healthy link.

| | standing faults named | floor faults named |
|---|---|---|
| With a file | 24 of 24, within 4 s | 48 of 48 |
| Without, keeping the early loss | 24 of 24, within 23 s | 46 of 48 |
| Without, as it is now | 22 of 24, within 28 s; two ended in a list of 17 links | 47 of 48 |

On FRR routers, with three cores of a busy machine and before the last two changes, 20 in 20 was not reached. Two tiers gave 18 with loopbacks and 16 with ingress ports, and three tiers 17 with loopbacks.
The last of those gave 18 with a file. Three tiers with ingress ports were not played. `DROPSIGHT_FLOOR_SEED=1 go test ./scenarios/bgp -bgp -run FloorFaultsWithoutAFile` plays them all.

## Left as it is
`between` never answers `clean` without a file, since a LAG or a layer-2 switch hides links that get too few probes. Paths that are sprayed or hashed by TTL can show cables that do not exist.
