# A ring that grew lost what it held

**Found by** reading, in the search for [flips that went unreported](flips-unreported-once.md).

**Cause.** When orders more than doubled a host's probes, the agent closed its receive ring and then listened with a larger one. The last 12 to 24 ms of arrivals were gone. The host vouched for no loss of that time, but its flips were never reported, and no finding said so.

**Fix.** The new ring listens before the old one stops, and the old one is read for 240 ms more. A packet that is in both is told by its bytes, and passed on once (`hostnet/overlap.go`).
A cut by timestamp would not do: unless something has turned the kernel's stamps on, each ring stamps a packet by itself.

**Test.** `TestARingThatGrowsPassesOnEachArrivalOnce`. Its first version sent equal packets, and failed: one from before the change hid its like from after. Probes all differ, so that can only hide a duplicate which the fabric made.

**Cost.** A hash for each packet of those 240 ms, and both rings' memory. The host still vouches for no loss in the tick of the change, when arrivals can come out of order.
