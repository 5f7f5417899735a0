# A sync that never returned

**Found by** CI.

## What happened
One run of CI had two failures of `lab history`. In the first, a node handed over for a slow disk, and then refused uploads for good. In the second, the lab hung
for 18 minutes as it was about to cut a node's power. The next run of the same commit passed both.

## Wrong guesses
- The node had just sent a snapshot, so we suspected that a long read held up a write. The store maps 32 GiB from the start, which rules that out.
- A kernel worker of a loop device was seen waiting, so we suspected the lab's disks. Nothing else pointed there.

## Cause
The lab slows a disk by answering each `fsync` through seccomp. The kernel takes an interruptible lock for that, so a signal to the *lab* can fail its answer with `EINTR`.
The lab ignored that error, and the collector's call then waited for ever. That is a slow disk to the node. Such a thread cannot be stopped either, and a power cut begins by stopping the process.
The same signal makes `poll` give `POLLERR`, which the lab took for the end of the service. All later syncs then failed with `ENOSYS`.

| `TestEverySyncIsAnsweredAmidSignals` | runs |
|---|---|
| As it was | 4 of 4 failed with `ENOSYS` |
| Only `POLLHUP` ends the service | 3 of 3 hung |
| And an interrupted answer is sent again | 5 of 5 passed |

Neither failed run left a stack, so that this was their cause is inferred from the symptoms.
