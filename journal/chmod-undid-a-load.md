# A chmod let an old edit undo a load

**Found** by an independent test of the operator's tools. A node's `--topology` file was edited, and a later `topology load` set another. After a `chmod` of the file, the node's next restart undid the load.

**Cause.** An edit is dated by the file's ctime, since a file that is moved into place keeps its mtime. A change of mode, owner or label sets the ctime too.

**Fix.** A running node notes the file's inode, size, mtime and ctime in `offer.json`. That ctime stands while the others are the same.

**Test.** `TestAChmodIsNoEditButAMoveAndARewriteAre`.

**Cost.** One small write for each edit. An edit that no running node of this version saw still goes by the ctime.

**A regression**, found by an independent test. An edit that kept the inode, size and mtime, as `cp -p` from a build with fixed times does, was ignored. The note now has a digest of the content too, which is read whenever the ctime changes. The same test covers it.
