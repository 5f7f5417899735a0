# Power loss and lost acknowledgements in the lab

## Power loss

Killing a collector tests nothing about fsync: the kernel still writes its dirty pages. A power loss has to throw them away.

`TestPowerLossDiscardsWhatWasNotSynced` writes "synced0" and syncs it, overwrites and extends that without a sync, and makes
a second file without a sync. Then it cuts the power, mounts the disk again and looks. On ext4 over a loop device:

| how the power is cut | the first file holds | the second file |
|---|---|---|
| Not at all, as with SIGKILL | the unsynced text | survives |
| `EXT4_IOC_SHUTDOWN`, default flag | the unsynced text | survives |
| the same, `LOGFLUSH` | "synced0" and 17 zero bytes | survives |
| the same, `NOLOGFLUSH` | "synced0" | is gone |

Only the last is strict, so that is the one. It needs one ioctl and no copy of the disk. The order matters: freeze the
process, shut the file system down, drop the node's packets, and only then kill it. A process that ran on would see I/O
errors, which a machine without power never does, and a kill without the packet filter would send its peers a reset.

Not built: FUSE, which would work without root, but adds a dependency and a file system of our own that the result would
then rest on; and copying the loop device's image, which races with writeback. The price is that power loss needs root.
Without it the lab refuses the event, rather than passing a kill off as one.

This does not model a drive that tears a sector, or loses writes from its cache: whatever reached the loop device stays.

The images have no name and the loop devices clear themselves, so a SIGKILL of the lab leaves neither behind. One second
after one, none of its four loop devices had a backing file.

## Lost acknowledgements

`lose: acks` is there to make agents send a saved report again. The obvious way is to drop the packets that come from the
collectors. Both ways were run with 6 agents, all cut, and a 0.1% fault that began 1 s into the cut:

| how replies are lost | reports saved during the cut | acknowledged |
|---|---|---|
| Drop packets from the collectors | 0 | 0 |
| Pass requests on, and never answer | 4 | 0 |

With no packets coming back, the agent's connection is dead before it has anything to report, and no handshake succeeds.
That is a plain partition, and it tests no de-duplication. So the lab claims the collectors' addresses inside the agent's
namespace, ends TLS there with the credentials that it made, and passes each request on.
