# A disk that kept failing grew a cut-off agent's spool without a bound

**Found** while trying to reach the known issue `rollback-large-backlog`, which needs a backlog of over 128 MB.

**How it showed.** Garbled jumbo frames and twelve restarts took a spool on a healthy disk to 38.5 MB, where it stayed. But on a disk that failed once in every 100 reports, 3,000 reports took 11.3 MB, and nothing stopped the growth.

**Cause.** Each failure sealed all held reports, since the next process may send them from the failed log as they are. Sealed reports are never merged.

**Fix.** Once 2 MB are sealed, a failure leaves the held reports held, and only keeps them out of merges until the log has been written anew.

**Test.** `TestADiskThatKeepsFailingLeavesTheSpoolSmallAndDoublesNothing`.

**Cost.** Past that size, new reports wait behind held ones while the disk fails, so they do not go to the reserve.

## What is left of the rollback issues

`rollback-large-backlog` stays. A start on a failed or torn log still seals all that it finds, so restarts amid failures can pass the limit. One upload for each release would cure it, but the log would have to keep the releases apart across rewrites, which is a new spool format.

`rollback-full-spool` has no exact cure on the agent. The collectors may know the reports of any number of its first runs, and nothing on the disk says how many. An exact count then needs one sum for each run, and a bounded spool cannot keep those for any number of runs. The collectors could subtract the originals that they hold, but a merged hit no longer says which hits it came from, and retention may have removed them.
