# One backup, restored twice

Two independent tests restored a backup, lost that group too, and restored the same file again. A node of the first restore then came back, won an election with its later term,
and erased 150 of 150 reports and a revocation. In other runs it stopped the group.

## Cause
The new group's name was a hash of the backup, so that nodes which were each restored from it would agree.

## Fix
Each restore draws a name. To keep a restore on several nodes working, a node that has taken no entry since, and finds all its peers blank or in the same state, renames its group to a hash of all their draws.
Taking the lowest name would be simpler, but that could be the name of an earlier restore.

A blank node took messages from any group. So the leftover node could still be elected by two emptied ones, beside the restored node. A blank node now takes part only in the group that its census found.

The tests are in `restore_test.go`. A node that is restored while the new group already runs used to join it, and must now be emptied.

## Revisions
The first run of `lab history --operations` found revisions used twice. After a restore they went on from a billion above the backup's, or from the timeline's milliseconds if that was more.
For a backup of a group that had itself been restored, the billion won for eleven days, so two restores began at one number. From format 5 they go on from the milliseconds alone, unless they are already ahead of those.
`TestRevisionsRiseWhicheverBackupIsRestored` covers it. A backup in an older format may get the old rule, since older replicas may apply it.

The first fix took microseconds. An independent review saw that an older backup would then get either rule, by a race with the rise of the format, and revisions could fall a thousandfold.
