# Several large uploads together stopped every node

**Found** by an independent test of the [limits on one upload](one-upload-stopped-every-node.md). Sixteen uploads of 204,000 reports with scattered ids sent their last parts at once. No node answered a read for 37 s, and all three blamed their disks. Real agents' ids rise, which gave 2.6 s.

**Cause.** The limits bound one upload, but one command completes any number of them.

**Fix.** A node asks the leader for a turn before it commits a request that saves over 8,192 records. A turn lasts in proportion to the records, up to 10 s, and others get 429 meanwhile.

Turns within each node would still let three uploads coincide. A check of each batch at the leader would need no request, but would refuse the small uploads in the same batch too. Both were rejected on paper.

**Test.** `TestAnUploadOfManyReportsWaitsForTheLastOneAtEveryNode`.

**Cost.** Such uploads together save at most 26,000 reports a second. Every last part costs one more round trip to the leader. Smaller uploads are not paced, so hundreds that end at once still add up.

**Undone once.** The fix was taken out for a while, because two virtual scenarios and three random runs failed with it. A bisection showed that it had only moved their timing.
It does not touch the locator, so those failures were the locator's own bugs, and undoing it had merely hidden them.
