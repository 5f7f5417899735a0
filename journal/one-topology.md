# The log is the one source of the topology

## Problem
A node's `--topology` file and `topology load` both set the topology, and about 550 lines guessed which was newer: from inodes, ctimes, digests of replaced versions, and a memo on each disk.
A `chmod` or a step of a clock could still undo a load. Each earlier fix had added a guess: [old-files-undo-a-load](old-files-undo-a-load.md), [chmod-undid-a-load](chmod-undid-a-load.md), [load-undone-from-0.1](load-undone-from-0.1.md).

## Options
| | |
|---|---|
| Files only | A load would need every node's file, and a restart |
| The file that most members have | Three nodes rebuilt from an old image would undo every load |
| Refuse to start with a file that differs | Every load would make the next restart an outage |
| **A file counts only while the group has no topology** | Built |

`status` names a node whose file differs, and both commands that settle it. The file's time is still read, but only to refresh that notice. A node sends its whole file only while it knows of no topology.

## Planning flags
They went through the same guesses, and have no command. Now new flags count once most members have them. One old or rebuilt machine is a minority, so nothing needs to be remembered on its disk.

**A trap.** "Use whatever most members have" would, on an upgrade, have removed a `--max-mbit` that had been set on only one node. So a majority counts only when a node's own flags change.

**Gain.** 118 lines replaced 467.

**Cost.** Editing one file and restarting no longer loads it. Two of three machines that are put back to old flags bring those back.

**Tests.** `TestNoFileUndoesALoad`, `TestRebuiltNodesChangeTheFlagsOnceMostHaveThemAndNeverTheTopology`, `TestAnUpgradeKeepsFlagsThatOnlyOneNodeWasGiven`.
