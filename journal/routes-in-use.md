# Which changes of routing can have moved a probe

## Problem

A host does not vouch for a time in which [a route changed twice between two readings](brief-wrong-routes.md). That held for any next hop object, any rule, and any route that covers a host of the fleet.
A host with 250 containers replaced an unrelated object ten times a second. It got `host_route`, and none of 117 probes that its uplink dropped was counted.

The object was only one way. Of 17 kinds of change in `TestOnlyChangesThatCanMoveAProbeAreAFlap`, nine cannot move a probe, and all nine blinded the host.

## Options

| option | verdict |
|---|---|
| Ignore objects that no route to a peer names | It cures one of the nine |
| Read the routes faster than they change | A survey lists every interface, and readings rest ten times as long as they took. Some rate always wins |
| Tolerate a key that flaps all the time | A route to the peers that flaps would then page the cable |
| **Count only what a probe's lookup depends on** | Chosen |

Each survey already looks up the route for each group of peers. It now keeps the results (`hostnet/inuse.go`). A change counts if it is to:

- an object that one of those routes names, or a member of it;
- a rule that can pick a probe, by its addresses, mark, incoming interface and protocol;
- a route that holds a peer, is in a table that such a rule leads to, and is not beaten by a longer prefix or a lower metric there.

Other changes are still read, by the routine survey, which takes a hundredth of the time at most. Selectors that the agent does not parse leave a rule in use, which is the safe side.

## Result

The same host has no finding, and its uplink is named, with 111 of 133 drops counted. All 17 kinds are right.

## What is left

Announcements that overflow the socket still count as a flap, since nothing says what they were. With an address on `lo`, every interface that has a gateway is taken for an uplink, so a container's that has one is an outage when it goes.

**A flap could go unseen.** `TestOnlyARuleThatCameAndWentIsAFlap` failed once under the race detector. By reading: if a reading came between a rule's removal and the announcement of that,
it took the first change, saw the routes already restored, and counted the removal as a new, single change. A reading that finds a change now first waits for the listener to catch up.
The failure was not reproduced; 12 further runs passed with the fix.
