# A start that had not heard of the group's growth

An independent test of the collectors grew three nodes to five while one of the three was down. All then lost power, and two lost their disks, which five should survive.
The old three started alone, and 500 of 500 reports were gone without a notice.

## Cause
The [census](rejoin.md) took the newest members among its answers for the true ones. Here the only disk that answered knew of three, and all three had answered.

## Fix
A change of members is a write like any other, so the same count says whether one can be hidden: each quorum of the known voters must have a member that answers and remembers.
The number of disks that may be old is that of the largest group that `--peers` allows. If a change can be hidden, or a log holds one that is not yet applied, the node waits for every configured peer.
That replaced the special case for a disk that says that it stands alone.

| Option | Why not |
|---|---|
| Always wait for every configured peer | After "remove the dead node", no node could restart until its flags were edited; nor could a node be added before the next one runs |
| Count every answering node's `--peers` | The first version did. An independent review saw a group stay down for two removed nodes that running ones still listed. Only those of nodes that have just started count now |
| Count only those of blank nodes | The second version did. An independent test rolled two machines back with their flags, and they started beside a third that knew better: 500 of 500 reports were lost. `TestAWaitingNodesPeersShowAGrowthThatOthersHaveForgotten` |
| Skip peers that are known to have been removed | They may have been added again, in the entries that were lost |

## Test
`TestTwoLostDisksWaitForTheNodesThatWereAdded` is the case. `TestNoChangeOfMembersHidesAWriteFromANodeThatForgotIt` puts the real census to all 213,030 sets of disks that six histories of growth, shrinking and replacement can leave,
with old, empty and silent nodes and those of another restore. It finds a loss with the old rule, without the check for changes that are not applied, and with the smaller group's count of old disks.
It searches states, not orders of events: adding the changes to the search of orders was judged too large, and not tried. Two longer histories (925,576 sets in all) passed too, and were left out for time.

Its first run had a blank node join another group, whose only member was the one peer that answered. Nothing can tell that from being added to that group, so the model now gives a foreign disk the same members.

## Cost
After a crash of all nodes, a start may wait for a removed node that is still in `--peers`: if two such are listed, or a disk is empty. The message says to take them out.
