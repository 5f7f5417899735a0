# Three healthy changes passed for corruption

**Found by** an independent test of the agent. A zero UDP checksum, ECN marks on re-marked traffic, and a route that moved in mid-train each paged with flips.

**Cause.** A zero counted as flips if the true checksum had one or two bits, which 1 in 500 has. A train's commonest mark was taken as normal, so with 70% marked, the unmarked probes stood out. A route that is two hops longer changes the TTL as a flip of bit 1 does.

**Fix.** A zero is a flip only if one bit would do it, and no omitted checksum has been seen. Neither a queue's mark nor the lack of it stands out. A train that parts into a head and a tail with nearby TTLs has changed route, if both parts have two probes and that bit has not lately been flipped, or if the sender has just had routes of both lengths.

**Test.** `TestNoChecksumIsAFlipForBeingLeftOut`, and two cases in `TestWhatAHealthyPathDoesIsNoFlip`.

**Cost.** A flip of a low TTL bit in the first or last probe is missed within a minute of a route change by just that many hops. A first route change that cuts off exactly one probe still passes for one flip: nothing in the train tells them apart.

**Wrong turns.** The first checksum test drew 400 long trains and met no checksum near zero. A probe is its own complement in large part, so a train has only two checksums.

**A review of the fix** pointed out that real queues mark only ECN-capable packets, so the unmarked ones are not as they were sent. Beside a majority of marks, the commonest unmarked value is now normal too.
