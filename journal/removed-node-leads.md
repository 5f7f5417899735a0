# A removed node led again

An independent test of the operator's tools moved a lone collector with `members add` and `members remove`, and then restarted the old one with its usual flags.
It led a group of its own, and acknowledged 140 reports that the real group never got.

## Cause
A lone node may start at a new address, and then replaces the one member in its state file by itself. After a removal from a group of two, the file also names one other node.

## Fix
The file's meta now has an `Owner`: the address under which its node was last a member. A node has moved only if the one member is that owner. A removed one waits, and says that it was removed.
Files of 0.3.0 and before have no owner. For them the last change of members in the log decides, which a removed node keeps since it gets no later entries.
A snapshot carries its sender's name, so a node now refuses one that does not list it as a member, and writes its own name when it opens the rest.

| Option | Why not |
|---|---|
| A replicated list of former members | A node that takes over the old one's address would count as removed |
| The owner in `log.db` | A lone node is told to move a corrupt log away, and would then lead again |

`TestALoneNodeThatWasReplacedDoesNotLeadAgain` restarts it as it was, without its log, and as 0.3.0 left it. The fix costs nothing.

A node that starts on an *empty* directory without `--peers` still makes a new group, as that is how every lone collector begins.
