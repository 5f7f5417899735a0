# A leader without inodes

An independent test filled the inodes of the leader's file system, and replaced a follower. The leader's open files worked, so it went on leading, and the follower never caught up.

A leader sends a copy of its state file, or the file itself if there is no room for one. Room was judged by free bytes alone, so the failure to create the copy was tried again for ever.
Any failure to create it, and a disk or quota that fills meanwhile, now counts as no room. `backup` gives 507 for the same reasons.

`TestALeaderThatCanMakeNoFileSendsItsOwn` takes the directory away instead, which needs no mount. The fix costs nothing.
