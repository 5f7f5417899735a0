# A backlog is saved whole, so a rollback doubles nothing

**Problem.** Three tests were expected to fail. After a [rollback of an agent's disk](rolled-back-agent-disk.md), a merge gave
reports that had been delivered a new id. A merged report that went in several uploads could be cut off half saved. And one that went
in a single upload of up to 16 MiB timed out twice on a slow link.

**Cause.** Any prefix of a spool might have been delivered, and nothing on a rolled-back disk says which. Each earlier fix guessed at
that prefix: spare the oldest 2.4 MB, keep the parts of one report together, try twice.

| Option | Verdict |
|---|---|
| A merged report lists each original's counts, and the store subtracts those that it knows | Not built. It is exact for hits, but a garbled second has 6,400 flips, which is all that the merge was to save. The store would also have to edit reports |
| Never merge what an earlier run left, and only thin it | A thinned report still takes about 330 bytes, so a day of restarts in a storm takes 28 MB. [That was a bug before](restarts-grew-the-spool.md) |
| The store drops a merged report if it knows all the ids that it replaces | A second merge lists the first merge's id, which the other life never issued. It also fails if a prefix is known |
| **Allow no such prefix** | Chosen |

**The invariant.** Held reports are sealed all at once, and saved all at once. A copy of the disk is older than that moment, so the
collectors know either all of the reports that one run holds in the copy, or none. A later run may therefore merge them, if it stays
within one run and reuses that run's last ids: the result is a repeat exactly if the originals are. No counts per report are needed.

**Staging.** A backlog goes in parts of 256 KB, which heartbeats can pass. Parts go through the log, and the last one saves them all.
Keeping them in one node's memory would have been less code. But the client moves between nodes at any request, and the commit would
again be one huge entry. An earlier entry rejected staging because it would acknowledge reports that are never saved. It need not:
only the last part's answer is an acknowledgement, and the agent keeps everything until then.

An upload is otherwise acknowledged at its commit, before it is applied. That would not do here, since a part can expire in between.
So the store leaves a receipt, and the node answers 204 only once it has read that. Refusing parts when room is short was dropped on
paper: half-staged uploads could then block each other. The oldest parts go instead.

**Measured.** `TestRollbacksAtRandomMomentsSaveEachReportOnce` counts every report through restarts, merges, partial delivery and a
rollback. With real agents, 70 s of garbled frames behind a cut left a folder of 0.7 MB, and 1,074,989 of 1,074,989 flips were saved.

**Cost.** No report of a backlog shows until all of it has arrived. The change adds more lines than it deletes, since staging is new
and agents of 0.4.0 still need the large upload.

**What is left.** No bounded spool can keep apart the counts of any number of runs. Once the thinned reports of earlier runs pass
2.5 MB on disk, the oldest runs are merged with each other. That took over 4,000 runs in `TestThousandsOfRunsStillFit`, and by
arithmetic it takes about four that each saw every bit of a jumbo frame flip. The bound wins there, as before. A backlog also goes part
by part while the group is below format 6, or if the collectors refuse one of its reports.

**Wrong guess.** After the change, the rollback tests reported 5,650 losses missing and 14,150 doubled. Their stand-in collector kept
the last report of an id, where real ones keep the first. That had made no difference while no id was reused.
