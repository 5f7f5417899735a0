# What one switch's replies show

All were found with real agents on Linux routers that were set up to act like hardware switches.

## Parallel cables

Leaves that answered traces from the ingress port made the locator believe the same of spines, and a healthy parallel cable was named.

| option | result |
|---|---|
| Believe only a switch's own ingress replies | Not built. A top-tier switch has one neighbour on the way back, so it could never prove itself, and its cables would never be named |
| Use other switches' habit as a guess, and list the bundle until harm keeps to the cable that replies show | Chosen. With spines that answer from the egress port, a loss of 0.1% is listed with its one sibling. Its cost for brief faults is not measured |

One earlier run named the right cable in that fabric. That is sound if the hashes of both directions happen to agree, since harm then does keep to the cable that replies show.

**Left.** What a fault has shown is lost in a failover, and the next fault has to show it again. Total loss and `verify` still go by the guess.

## Payload in the hash

Traces had a constant payload, so where switches hash payload bytes their path was stable and wrong. Healthy links paged, and `doctor` said that hashing was fine.

| option | result |
|---|---|
| Traces that carry the probe's own leading bytes | Not built. Those bytes change with each window, and odd probes are complemented, so a train takes two paths and a follow-up takes others. Earlier traces and tests all assume one path for a five-tuple |
| Other leading bytes in each trace | Chosen. Repeated traces part ways, which the check for spraying already looks for. A loss of 0.1% gave one shortlist of 16 to 20 links with the faulty one in every version, and both `status` and `doctor` said why |

Each trace probe is 32 bytes longer, and `doctor` takes 2.4 s more.

## Names and skipped hops

A reply may name its port as the logical unit `PORT.0`, which now counts as the port. Other units do not, since a VLAN can run over any member.
A switch that passes on expired packets makes the next one answer twice. That counts as its silence, if it has never answered, and no longer as a contradiction of the topology.

## A leaf that forwards nothing from its hosts

It gave seven critical findings in one run. The first was right: a list of its hosts' ports, made while the leaf had run out of answers.
Once it answered again, traces showed that packets got as far as the leaf, and no single cause of an inquiry fitted. A switch could discard by destination or by pair, but not by source.
Its dead uplinks did not account for the loss within the rack. So the search put together several shortlists, some of healthy links.

A leaf may now discard all from one rack, at the same cost as all to one. In the inquiry's own rig with 36 hosts, three seeds gave nothing, nothing and a list of uplinks before, and all give the leaf now.
On real routers there is one finding, which names the leaf.
