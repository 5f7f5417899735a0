# Garbled jumbo frames fill a leader, and held up reports

**Found by** an independent test of [counting every flip](counting-every-flip.md): a leader took 1.5 GB in 90 s. Repeating that at 140,000 flips a second, with four agents and a collector on 2 cores, showed more. The agents delivered almost nothing, and the finding closed after 19 s of a 60 s fault.

**Cause.** The leader kept every hit for 70 s, at 48 bytes a flip, and its limit counted only hits. It also compared each flip of a train with all the others. An agent rewrote and compressed its whole spool at each acknowledgement of a large report. Once 2 MB waited it merged them, for seconds, and delivery had to wait while the next backlog built up.

**Fix.** Flips count towards the pool's limit, so beyond about a million the oldest hits leave early. Their counts stay in their finding. A train of over 1,024 flips is not searched for separate causes. The spool is rewritten only for its last large report, and is not merged for 10 s while the collectors take reports.

**What was left.** The same run then delivered a third of the flips in time, not 2%, and the leader still reaches 1.2 GB. Of its 250 MB of live data, the hits are now 50 MB. The rest is the Raft log in memory (100 MB), and copies of the finding, each version of which lists all 140,000 kinds. The garbage collector lets that grow fourfold. At 35,000 flips a second all 1,407,015 were counted, and the leader reached 1.2 GB too.

**Second fix.** Beyond 24,576 kinds, which is every bit of a standard frame either way, `flips` keeps the 4,096 commonest. `more_flips` has the rest as runs of counts, at two or three bytes each in place of 60.
Older store formats still get the list. In one run of 45 s at 27,000 flips a second, the finding had 0.6 MB, all 1,189,820 flips of the saved reports, and 141,751 kinds. The leader reached 600 MB.
The reports had 98.3% of the flips that were injected; why not all was not looked into. Agents that are short of CPU can still fall behind.

**Test.** `TestGarbledPacketsAreCountedAndNotKept`, `TestLargeReportsAreDeliveredWithoutRewritingThoseThatWait`, `TestABacklogThatIsBeingDeliveredIsMergedOnlyIfItLasts`. `TestAFindingOfGarbledJumboFramesIsSmall`, `TestEveryFlipOfGarbledFramesIsSavedInEachFormat`.

**Cost.** A client that adds up a jumbo finding's flips must read `more_flips` too. Beside such a storm, a faint fault's flips are weighed for a few seconds instead of 70, and may get only their path. A spool may pass its limit by 10 s of reports.

**Wrong guess.** That the hits were most of the leader's memory.
