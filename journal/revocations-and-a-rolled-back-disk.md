# A disk that was rolled back undid revocations for good

**The fixes and tests of this entry are only in [a patch](work-kept-as-patches.md).**

**Found by** an independent test of the operator's tools, against 05c4d0c5.

**How it showed.** A lone collector's data was copied, a host was revoked, and the collector was started on the copy, as after a VM's snapshot. The host stayed admitted, though an agent held a newer copy of the revocations. 05c4d0c5 took that copy back.

**Cause.** Since [copies are merged](revocations-are-merged.md), only a group that `restore` had made asked for them.

**Fix.** Every group asks for a copy with a higher revision than its own. If the group sealed that copy itself, it merges the decisions that are later than its own revision. Only a rollback can leave any.

**Test.** `TestRevocationsAndLiftsOutliveADiskThatIsRolledBack`.

**Cost.** A server from another group may send its copy once to each leader.

**What is left.** A `revoke` or lift that comes before the first keeper calls hides the lost ones, as in 05c4d0c5. Of a list that is in several parts, only the first to arrive comes back. If the clock was rolled back too, a lost lift can look later than a new revocation of the same host, and end it. Two running copies of one disk count as one group. The last two were only read.
