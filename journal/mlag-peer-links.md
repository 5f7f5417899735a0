# Traffic that arrives over an MLAG peer link

## Problem
Routes are taken to use the fewest hops. But both leaves of a pair announce its subnets, so half of the traffic for a host on one leaf arrives at the other,
and crosses the peer link as a bridged frame. Its trace ends at the wrong leaf.

On kernel routers and bridges (four leaves, two of them a pair, three spines, twelve agents), three faults were set in turn: on the peer link, a host's cable and a spine's link.
The correct file was called stale, and four healthy links got critical findings.

## Options
- **Say so in the topology file.** One more thing to get wrong, and no import format has it.
- **Assume it of any two leaves that are cabled together.** Wrong for leaves that route to each other, as in a ring or a mesh.
- **Learn it from traces** was chosen. A switch becomes a rack's peer when a trace ends there, one sideways link short of the rack.
  It then counts as the end of the way, with the peer link as one more crossing. It is forgotten after 300 traces that end elsewhere.

## Result
Two runs had no stale topology and named no healthy link. The peer link was listed both times, once alone and once with three others. The spine's link was named once and listed once.
The host's cable was named in the second run. Before that its fault had been set behind the agent's capture point, where no probe could show it.
After other fixes to the locator's weights, two more runs named all three links, each alone.

## A bond's idle leg
A bonded host with one leg down is reached over the peer link too, but its trace ends at one of its own rack's switches, and looks ordinary. Only the host knows, so its heartbeat says that a leg is down or a backup.
A verdict on one of its downlinks then lists the peer link and the other leg. On kernel bridges, faults on the peer link and on the live leg each way were all named or listed.

Moving the host to a rack of one switch would be exact, and was not built: every count is kept by rack, and the heartbeat would have to name the port as the topology does.

Rivals alone left a second page for a fault on the peer link, since the host's hits crossed nothing that the first finding had. Three cures were run on kernel bridges:

| cure | result |
|---|---|
| Drop the second verdict while the first stands | Its hits were left over, and made a finding with the next fault's |
| Drop those hits too | What remained of them blamed other links |
| Put the peer link on the host's routes, but not in its load | One page for the peer link, but not named within 15 s; two for the live leg |
| **Put it in both, and let each leg carry all of the host's traffic** | One page for each of four faults |

## Subnets on a layer-2 leaf
Hosts in two subnets of a leaf that does not route talk by way of their gateway. Its answer to their traces made the topology look stale. The file has no subnets, so this is learnt too:
a router answers between two hosts of a rack whose own switches never have. Half of that rack's own traffic is then taken to cross its uplinks each way.
The true share is not measured, since such pairs are seldom traced unless they are hit.
