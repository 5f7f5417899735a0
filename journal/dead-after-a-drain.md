# A link that returned dead from a drain got its sibling named

**Found** by an independent test on Linux routers. An uplink was drained without loss for 15 s or more, and came back dead one way. It gave 15 to 27 critical pages in 55 s, and healthy links were named, in 6 of 6 runs.
Without the drain it gave one page. Version 0.3.0 does the same.

## Causes
1. The drain took the link's weight away, and only a trace across it gave that back. None could cross. So the lost trains were laid on the siblings.
2. Traces from the time of the drain still counted. They put five-tuples on a sibling that had since moved back, both for the search and for the inquiry.
3. Nothing leaves a dead switch, so about 14 s into its fault its outgoing links passed for drained, and its hits went to its sibling.

## Fix
A link counts as left only until there is a sign of its return (`exposure/returns.go`). There are two:

| sign | why it does not undo a drain |
|---|---|
| A trace takes the other direction of its cable, which had been left too | Routes have come back to that cable |
| Three lost trains' traces end at its switch, few get further, and traces have meanwhile crossed every other way on, towards the same rack or host if the losses keep to one | A dead sibling is not crossed. It also takes a second sign: see below |

Traces from before the sign no longer say which way a five-tuple goes, and an inquiry under way lays its rows again. A switch that was drained as a whole returns with all its cables, and a dead one holds the weights of its outgoing links too.

The mirror case was wrong as well. When the only uplink that a drain had left died, surveys from before the drain made both look dead, and after 10 s the leaf was named in its place. An inquiry now sets aside surveys across a drained link.

The first case now gives one finding and one page, after 4.7 s, also under Linux's limit on answers. So do a cable and a spine that return from an outage as black holes. Each was run once on Linux routers.

## The fix named a drained link
An independent test of the fix had a sibling of a drained link drop half of its five-tuples. Traces crossed that sibling, so it counted as working, and the drained cable was reopened and named, in 2 of 2 runs.
At one switch the two cases look the same. So the vanishing now needs a second sign: traces across the cable's other direction, or trains that vanish at its far end or on another way there.
A first try asked only that the other direction had not been left. A switch's only link to a rack is slow to count as left, and one seed of two still failed. That [was not enough](drained-switch-named.md).

## Test
`TestASiblingThatDropsSomeFiveTuplesReopensNoDrainedCable`, `TestALinkThatReturnsDeadFromADrainHasOneFinding`, `TestACableThatReturnsDeadFromADrainIsBlamed`, `TestAHoleBesideADrainedLinkIsNamed` and `hard/dead-after-drains.yaml`.

## Cost
A link that is reopened by mistake counts as in use until surveys have missed it again, about 20 s. `between` still takes it for unwatched.
Hits of the 3 s before a sign lose their earlier traces. A link that returns losing 97% can get a shortlist, and so can the only uplink that a drain has left, with the drained one.

## Failed attempts and wrong guesses

| the weight comes back when | result |
|---|---|
| An inquiry names the link | 22 and 16 pages. It mostly lists the link with those behind it, since none of them is crossed either |
| The link is any finding's likeliest site, while the loss goes on | 6, 23 and 6 pages, and a healthy sibling was still named in 2 of the 3 |
| Either sign comes, but only for a weight of 0 | A drain often shows first as a small weight, or only as missed surveys. Stale traces named siblings even with the right weights |
