# Coverage from the map

`between`, the drain hook and the test after a drain need each link's probe rate, and when routes avoided it. The old locator estimates both from surveys, and misses drains of under about 6 s.

## Design
A link is in use between two traces across it, unless a five-tuple that has crossed it was seen to keep off it meanwhile. Traces up to 1.5 s apart show all the time between them,
because a rehash also moves five-tuples off links that stay in use.

**The map is polled.** A call for each trace and each move would cost only what changed, but would tie this package to the table's insides. The answer has an entry for every link anyway,
and the leader asks less often if it takes long. Polling misses a five-tuple that leaves and returns between two reads. Its cost at 4,000 hosts and more was not measured.

**Loss between racks goes by the large wheel alone.** A pair of racks has only a few mapped five-tuples, and steering changes their rates because of what they lose. The price is a fifth of the probes.

## Measured
The virtual lab with 24 hosts and 8-way ECMP, four drains of 2 or 4 s, in three timings with 200 questions each:

| `between` says `clean` | old | mapped |
|---|---|---|
| With a drained link on a path, which is wrong | 47 of 159 | 0 of 159 |
| With none | 349 of 441 | 309 of 441 |

In nine random runs of seed 71, gaps in the links' coverage spoilt 5 of 187 quiet answers under the old locator, and 3 under the new.

## Left open
The answers that the second row loses are probably the recorder's doing, by its code. It takes a rate of 0 to be late news, as the old rates were, and marks the 19 s before it too.
The new lapses are dated by traces, so that widening can go with the old locator. Parallel cables that traces cannot tell apart still count as in use together.
