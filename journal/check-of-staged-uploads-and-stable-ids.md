# An independent check of staged uploads and stable ids

Uploads, retention, names and alerts all changed after 0.4.0. Somebody who wrote none of that recorded what clients sent and got back amid faults,
and held the record against the docs. "Before" is 3751a773, and "after" is 4b68ca27, which has a first fix. "Fixed" is a build with the second, 8590bcbf.
All runs used the default locator, on one to four cores.

## Promises and results

| Promise | Result |
|---|---|
| An acknowledged report is saved once, and no answer is stale | Held |
| An upload in parts is saved whole or not at all, also in a backup. A missing part gives 409 | Held |
| Retention drops noise first, and a dropped report is not saved again | Held |
| Ids, pauses, revocations, silences and acknowledgements outlast renamings | Held, unless a leader of 0.4.0 takes the load |
| Only a load changes the topology, and flags change with a majority | Held |
| A name stays with its first holder, also while that is down | Held |
| A critical finding pages once, by webhook and by Alertmanager | Held |
| A leader that is over 15 s behind for 45 s pages | Held |
| A rolling upgrade from 0.4.0 loses nothing | Held |
| While a member runs 0.4.0, a renaming is refused | **Broken** |
| Each fault gets one finding that names its port | **Broken** around renamings, and held once fixed |
| A floor fault pages within 15 s | **Broken** in one run, with several troubles at once |

## What was wrong

1. **A renaming counted as new cabling.** Harm from before the load that was reported after it got no port, or joined the finding of another uplink of the same ToR.
   0.4.0 does the same. 78949897 fixes it under a steady leader. Amid failovers, two of 20 faults still got no finding, and 57 of 600 hits were counted nowhere.
   8590bcbf saves the new names with the load, and all 38 faults were then named and counted right. That was not run on real agents. See [stable-ids](stable-ids.md).
2. **A leader of 0.4.0 takes a renaming in a mixed group.** Silences then stay on the old names, and revocations of the old names outlast a lift. Pauses and revocations still hold.
3. **Beside a gateway that answers no ARP, loss rates read low.** Loss of 3e-4 into the leaf of a dead host read 5.5e-5 and 7.6e-5, as shortlists that never paged. That leaf had just been renamed too.
   My first guess, the dead host, was wrong: with that alone the rates are right. Probes that were never sent may count as having crossed, which is not tested.
   A fault into a leaf whose hosts had all lost their gateway gave no finding.

## Histories

Played agents, viewers and an operator called random nodes. Nodes were killed, stopped, cut off, wiped, rolled back, filled, corrupted and replaced, and each run ended with a restore.
Uploads in parts were completed, repeated, raced, abandoned, or sent with a part missing. Every few seconds a load moved a spare cable, and renamed two hosts and up to nine switches.
That is far more often than in a real fleet. Each played link fault has 30 hits.

| Seed | Build | Nodes | Loads | Node faults | Reports | Uploads saved in parts | Link faults | Not named | Wrong count |
|---|---|---|---|---|---|---|---|---|---|
| 8101 | before | 3 | yes | 36 | 22,571 | 219 | 3 | 1 | 1 |
| 8102 | 0.4.0 to before | 3 | yes | 42 | 18,654 | 106 | 0 | 0 | 0 |
| 8105 | before | 5 | yes | 29 | 30,130 | 272 | 28 | 9 | 15 |
| 8106 | 0.4.0 to before | 3 | of one spine only | 39 | 23,579 | 119 | 32 | 0 | 3 |
| 8107 | 0.4.0 to before | 3 | none | 30 | 31,184 | 224 | 23 | 0 | 0 |
| 8108 | after | 5 | yes | 20 | 23,665 | 197 | 20 | 3 | 5 |
| 8109 | 0.4.0 to after | 3 | yes | 26 | 18,382 | 93 | 18 | 1 | 1 |
| 8108 | fixed | 5 | yes | 19 | 28,092 | 246 | 20 | 0 | 0 |
| 8110 | fixed | 5 | yes | 20 | 22,863 | 189 | 18 | 0 | 0 |

In 8101 and 8102 a bug of my recorder stopped the link faults early. Run 8109 kept 2 MiB of reports, and the checker called 148 answers stale, since it expects the last 2,000 reports to stay.
I take those for retention: they began with the first upload of several MB, and no report that was missing inside a page was listed later. No run broke any other rule.

## Other runs

| Run | Result |
|---|---|
| `lab history --operations`, 3 nodes, 40 faults, seed 7311, before | Every promise held, over 87,520 reports |
| An upgrade, then 18 restarts, wipes, rollbacks and loads with random flags and files, seed 8103, before | 87 of 87 checks of the topology, flags, notices and a name's holder |
| A renaming under the old leader of a mixed group, before | The second failure above |
| 10,180 reports into 2 MiB, with four failovers and a renaming, before | All 180 reports of findings stayed. None of 400 dropped ones was saved again |
| Eight orders of a fault, loads and a failover, before | Seven were right. Two renamings within the fault gave no port; after and fixed, that was right |
| Harm, a renaming on its link, then its reports, in three ways | Right in 0 of 3 on 0.4.0, 0 of 3 before, 3 of 3 after and fixed. Renaming another switch did no harm |
| A flood of hits on 400 links, then a restart, before | One `DropsightBlind` at a lag of 60 s. It had not resolved when the run ended, 110 s after the restart |
| The same, after | One page at 60 s, resolved a minute after the lag ended. Under the load, `/v1/status` gave one unchanged lag for 30 s, twice |

## Floor faults on real agents

Four leaves and three spines of kernel routers carried the probes, under three collectors. Each fault dropped 0.03% for 2 s.
The troubles were a dead host, a gateway that answered no ARP for two hosts, and a renaming of a switch of the faulty link, from 1 s before its start to 4 s after.
With three hosts a leaf, the routers' ICMP limit was off. The runs of seven faults share seed 8104. No run named a wrong link.

| Build | Hosts a leaf | Troubles | Named, and paged once in 15 s | The rest |
|---|---|---|---|---|
| before | 2 | none | 7 of 7, by 2.7 s | |
| before | 2 | all | 1 of 7 | One paged shortlist, two that only warned, two paged without a port, one missed |
| before | 3 | host, gateway | 6 of 7, by 7.6 s | A paged shortlist of two |
| before | 3 | all | 5 of 7, by 7.5 s | Two paged without a port |
| 0.4.0 | 2 | host | 1 of 3 | Two paged shortlists. Rates read 2.5e-4 to 3.5e-4 |
| after | 2 | host | 1 of 3 | Two paged shortlists. Rates read 2.6e-4 to 4.6e-4 |

A run with all troubles after the fix was stopped as it began, to make room for the last two.

## Changes to checks, from 0.4.0 to 4b68ca27

| Commit | Judgement |
|---|---|
| d3c5eb77 | **Weakened.** It raised a failover test's loss from 3e-4 to 1e-3, and at 3e-4 the test failed. 4b68ca27 puts it back, and fixes the three bugs that it hid |
| 34bb4835 | Stricter on ids, but it drops one case: a renamed host that comes back and dies again must not continue its old finding |
| ed770b33 | The tested code is gone. With it goes the test that kept agents of different probe formats apart |
| ad0c3607, fe14915e | Each moves a `known.Expect` to a new case, and the old case must now pass. Both new cases fail on 0.4.0 too, so neither excuses a regression |
| 9b96c320 | The rig of the new findings' tests now has a baseline of zero, so those tests no longer meet a learnt one |
| 78ad8827 | Every stage of CI keeps its seeds, and one that gives no result still fails the run |
| The others | As strict or stricter, or their code is gone |
| f7641a6, from before 0.4.0 | It fits the documented limit, but `move_cable` no longer meets harm that has yet to be weighed. That should get a finding without a port, and the first failure above lay there. The step also counts as done when no cable qualifies |

## Not checked

The new locator, the proof of an address, a real agent's backlog in parts, the expiry of staged parts, and renamed ports.
