# Bugs that tests of the last fixes found, and that are still open

All were found by independent tests on real agents. No fix has been tried, but for the canary's first case.

| how it showed | cause, from reading | new? | test that is expected to fail |
|---|---|---|---|
| A spine stopped answering traces. `between` said that no probes crossed its links, which carried 28,000 frames/s, in 4 of 4 runs | A switch counts as mute only if it has never answered this leader | Yes, with [guessed-to-be-watched](guessed-to-be-watched.md). That fix stays: it ended a false `clean` | `TestASwitchThatStopsAnsweringIsNotTakenForDrained` |
| An agent's disk was copied 8 s after a cut-off, amid garbled packets, and later rolled back. 267,616 flips were saved as 362,451, in 3 of 3 runs | A spool is not merged for 10 s after the last acknowledgement, so it passes 2.5 MB without a restart | Wider. The respite stays: without it, garbling closed a finding in mid-fault with no rollback | `TestADiskThatIsRolledBackToAnOverfullSpoolDoublesNothing` |
| With two racks of older agents filtered, only the healthy new agent was labelled | Only it reports such pairs | Yes, with the label | `TestACanaryIsNotLabelledForTwoFilteredRacks` |
| A load shifted names by one, and the paused machine probed again, in 2 of 2 runs | A host counts as renamed only if its name is gone. Swapping two machines looks the same | No | `TestAPauseFollowsAHostWhoseNameGoesToAnother` |

Smaller ones, with no test: a row whose first cell is `# CHG-1` is now a comment, and a merged report that is saved in mid-upgrade never retires its parts' ids.
