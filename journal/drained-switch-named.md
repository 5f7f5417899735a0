# A drained, healthy spine was named for holes on its sibling's links

**Found** by an independent test on Linux routers. It was the second wrong name from [inferring a return](dead-after-a-drain.md) from trains that vanish.

**How it showed.** Routes avoided one of three spines. 20 s later, two leaves' links to another spine dropped half of their five-tuples. The drained spine was named and paged, in 2 of 2 runs.
A link that was drained one way was likewise named for one such sibling.

**Cause.** Trains that vanished at a second leaf counted as the second sign of a return. The spine got its weights back, and since no trace crossed it, nothing cleared it.
No number of such signs is proof: siblings that drop some five-tuples can give each of them.

**Fix.** The signs still restore the weights, which keeps a real return to one finding. But the return is only supposed until a trace crosses the link, or its reverse after both were idle, or any link into its switch.
Until then the last check lists the place with the links that its hits took otherwise (`finding/gate.go`), whether the search or an inquiry gave it. A new leader inherits what is supposed, in a field that older ones ignore.

**Tests.** `TestHolesBesideADrainedSwitchDoNotNameIt` and `TestAHoleBesideALinkThatIsDrainedOneWayDoesNotNameIt`.

**Cost.** A switch or cable that does come back dead gets a shortlist if no trace shows its return, as when a spine of two tiers answers none. One that answers was still named, and so was its dead cable.
In two runs of the first case the list had 11 to 20 links, and ended with both faulty ones. It paged once and three times.
