# A few merged hits named a healthy host's link

**Found** by the history lab with three nodes. A day's backlog for one uplink of an aggregation switch had 30 merged hits without paths, each of 50 trains. It gave no finding at first. Two later leaders named one sender's link, with 150 and then 300 lost probes. The run left no tape, but its record shows that the backlog's reports were saved over 1,300 sequence numbers, so a leader can begin to read in the middle of them.

**Cause.** A hit is weighed with those that begin within seconds of it. These 30 begin over half an hour and all last for a day, so a weighing has one to three of them. It spreads their trains over the day, and compares them with the whole day's traffic, as if every other pair of hosts had been spared. Two hits with the same sender then point at that sender's link. The old guard, `fewMerged`, dropped one hit and short lists, and let a name pass. Once the link was known, it took the sender's other hits.

**Wrong guesses.** It takes neither a failover nor a partial reading: one leader that reads everything does it too. Each further leader is one more draw. It takes no standing faults either, so the ledger and the census have no part.

**Cure.** Fewer than eight hits that each span over 16 s rule out no link by themselves (`finding/merged.go`). Every link that they may have crossed stays a rival, unless all merged hits of their time refute it. For that, eight must cross the verdict's site, and the rest must have lost at most a quarter as much over the rival. The rule only adds rivals, and comes after the rules that drop a verdict for its few hits. Agents merge a storm's hits over 5 s at most, so only what a spool has merged is affected.

**Numbers.** The same backlog was fed to the locator for 600 seeds, with the fault on each of a path's six links in turn. Four leaders in a row left 0, 10, 20 and 30 of the 36 reports unread. A run counts as wrong if any version of a finding was.

| Seeds | Rule | Healthy link named | List without the faulty link | Right list | Right name |
|---|---|---|---|---|---|
| 1000 to 1599 | none | 8 | 3 | 53 | 38 |
| 1000 to 1599 | the rest lost at most half as much | 1 | 0 | 63 | 38 |
| 2000 to 2599 | none | 12 | 8 | 42 | 52 |
| 2000 to 2599 | at most a quarter (chosen) | 0 | 0 | 62 | 52 |

With a half, 8 of the 12 hits that one leader read happened to have the same sender, of four. The last two rows were drawn after that change, and the same 114 runs have findings in both.

**Options not built.** To drop every verdict on so few hits would have silenced the right names too. To add the links only in the veto would leave the host's link as the finding's own place, which a later leader could publish again. To weigh all overlapping merged hits together goes further, but a large backlog would then be weighed whole once for each of its seconds.

**What is left.** Four in five of these backlogs give no finding, as before, because each of their hits is weighed alone. A host's link that is known only from such hits gets a list in place of a name if it has fewer than eight, or if the background of its rack adds up to over a quarter of its loss. The history lab was not run again for this entry.
