# Faults on most or all of a rack's ports blamed its uplinks or its leaf (partly open)

**Found** by a tester, on kernel routers, as variants of [two lossy ports](two-ports-listed-their-uplinks.md).

## All ports lossy

With two of two or three of three ports at 0.03% to 1%, in either direction, the one page listed only the healthy uplinks.

**Cause.** The plan sends next to nothing within a small rack, so its ports together carry just what its uplinks do. The search prefers one site, and the veto clears or refutes each port by itself.

**Fix.** The last check adds the ports to a list that has all of the rack's uplinks, if traces spread the hits over those (`finding/behind.go`). It changes no name, and nothing but what is published.
**Test:** `TestLossOnAllPortsOrAllUplinksOfASmallRackListsThem`. **Cost:** a real fault on all uplinks, or on one while two tiers hide the TTL in the hash, lists up to eight ports more.

**Failed attempts.** Asking the veto whether traces refute each uplink did nothing: with two tiers, traces that spread are not believed. Counting them in the veto worked, but the ports left the list and came back every few seconds.

## Three of four ports dead

The finding named the leaf, as a black hole for three hosts.

**Cause.** A leaf that filters after the TTL check gives the same measurements, and as one fault it beat three dead links by more than the margin.

**Fix.** The victims' ports are its rivals (`hole/ports.go`). The real case gave a list of the three ports after 7.7 s, where the leaf was named after 5.1 s, and named each 2.6 s later.
**Test:** `TestDeadPortsOfSeveralHostsAreNotOnlyTheirLeaf`. **Cost:** that delay, and such a filter is now put down to the ports.

## All ports dead, and no inquiry

The search took them for the uplinks, and named one. Lost trains have too few traces for the first rule.

**Fix.** The last check adds the ports of a rack of up to eight, if traces stopped crossing all of its uplinks and its switch answered none of its hosts meanwhile. A loss too brief to show that is not covered.
**Test:** `TestDeadPortsOfAllHostsOfALeafAreNotItsUplinks`. **Failed attempt:** the mere lack of traces also took the name from a dead uplink whose siblings had never been traced.

## Open

| case | why | test |
|---|---|---|
| All of over eight ports are lossy | 1 of 6 simulated cases, with 9 hosts and 8 uplinks. Without the limit, a fault on one uplink would list a whole rack's ports wherever two tiers hide the TTL. | `TestLossOnAllPortsOfALargeRackIsNotItsUplinks` |
| Over eight ports of one leaf are dead, and it is named | A filter in the leaf is then taken to be likelier | `TestDeadPortsOfManyHostsAreNotOnlyTheirLeaf` |
| Two uplinks are the first faults of a fleet with two tiers, and share a list | Their traces spread as those of one fault do under the TTL in the hash. No fix was tried | `TestTwoUplinksThatAreLossyFromTheStartAreNamed` |
