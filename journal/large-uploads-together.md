# Several large uploads together stop every node (open)

**Found** by an independent test of the [limits on one upload](one-upload-stopped-every-node.md). Sixteen uploads of 204,000 reports with scattered ids sent their last parts at once. No node answered a read for 37 s, and all three blamed their disks. Real agents' ids rise, which gave 2.6 s.

**Cause.** The limits bound one upload, but one command completes any number of them.

**A fix that was undone** (a9a1b698). A node asks the leader for a turn before it commits a request that saves over 8,192 records. A turn lasts in proportion to the records, up to 10 s, and others get 429 meanwhile.

Turns within each node would still let three uploads coincide. A check of each batch at the leader would need no request, but would refuse the small uploads in the same batch too. Both were rejected on paper.

**Why it was undone.** With it, two virtual scenarios failed, three random runs had grave failures, and 92.74% of faults were placed where CI needs 93%.
A bisection on one of those scenarios showed that this change alone had moved the run's timing. It does not touch the locator, so those failures are the locator's own bugs, and are still there:
a wrong list in runs 73 and 191 of seed 2401, a floor fault taken for congestion in run 127, false `unreachable` hosts in `hard/siblings-one-after-another`, and a long list in `mixed/two-floor-faults-one-pod`.
The fix can return once those are mended. Its test went with it.

**What it would cost.** Such uploads together save at most 26,000 reports a second. Every last part costs one more round trip to the leader. Smaller uploads are not paced, so hundreds that end at once still add up.
