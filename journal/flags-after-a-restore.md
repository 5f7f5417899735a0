# A restore kept the backup's flags for good

**Found** by an independent test of the operator's tools. `--max-mbit` went from 10 to 200 for a trial, a backup was taken, and it went back to 10. After a restore the limit was 200 although every node had 10, and restarts did not cure it.

**Cause.** It came with [the guard against old files](old-files-undo-a-load.md): a node with an empty directory brings back no value that was once replaced. After a restore all directories are empty.

**Fix.** A node's record says which restore it was made after. A node's first offer since a restore passes the guard if most members have the same.

**Tried first.** Letting every first offer pass. An independent test of that rebuilt one machine from an old image, and it brought back an old topology and flags for all.
Then a node without a record counted as changed, so `members add` let the others' unedited flags undo an edit on one node.

**At other addresses** the flag was still lost. The lost nodes' records stood in only for the first member to make an offer, and one is no majority. They now do until half of the members have their own.

**The fix undid a load.** Another independent test restored on machines that were rebuilt with their first topology file, and a rack that the backup had was dropped. On disk that is the same as a file that was edited back after the backup,
so one of the two must lose. The backup's topology now stands: `status` names the files, and a load puts them in use. Flags have no such command, so they keep the rule.

**Test.** Two cases of `TestOldFilesAndFlagsUndoNothing`, and `TestTheLostNodesStandInUntilMostMembersHaveARecord`.

**Cost.** If most nodes are built from an old image for the restore, at any addresses, they bring its flags with them, as in 0.3.0.
