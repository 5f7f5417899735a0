# Faults that pick pairs of hosts, and a switch or its links

A switch chooses its inner paths by addresses, so one bad path harms a fixed share of pairs on all its ports. In 3,000 random runs such faults, and lossy switches, gave about 25 wrong places:
a healthy host's link, the link out of the switch, or the other rack's switch.

The search knew only faults that harm all traffic alike. To it, 600 hits of one pair were 600 draws, and a host with two picked pairs of five beat a switch with a fifth of all by hundreds of nats.
The floor is set by the pairs: n of them, a share q picked, carry n·H(q) nats however long one looks. That is 25 for two racks of 2 and 6, and next to nothing for an uplink with two picked pairs.

## The model

Each site is fitted twice, as even and as picking each pair by one chance. The second pays the marginal odds against its pairs, with a quiet pair either spared or picked and lucky.
So it falls back to the even fit where pairs seldom meet, as in a large fleet, and needs no switch between the two. Quiet pairs are taken to be as busy as the hit ones, which keeps the cost at one pass over the hits.

## What each step gained

On 105 virtual runs that had failed with such a fault, or have one that picks. They were tuned on. Other work landed between the rows, and any change moves every run's timing, so differences of two or three are noise.
The first row has no figure from before for the same runs. Of 90 that overlap it, 13 were grave before, and 9 with the fit.

| step | runs with a grave failure | placed of 578 |
|---|---|---|
| The picking fit alone | 13 | 473 |
| Traffic within each of two racks; credit for pairs that have yet to vouch; links that span a switch | 8 | 471 |
| The odds against the pairs count as a prior; even fits are tried again where a picking one wins | 9 | 483 |
| Dense loss waits for more receivers; harmed controls count against a test | 6 | 493 |

Of the last six, three were total losses. On 4,000 simulated hosts with 60 faults of 0.3% and 5%, all were named before and after, and the locator took 2 to 6% more CPU, on a busy machine.

## Rivals that no count can clear

On unseen runs the wrong names that were left had one shape. A link's load was off, by a drain, a cable taken to be down, or a polarized hash, and the search made up the difference with a second site:
the links out of a lossy switch, or a rack's switch for the untraced hits of an uplink. More hits only make that surer. So `shared.go` lists such sites from the shape of the explanation, without the counts.
A weighing that saw only a fault's last half second could also narrow its list to a name, and now cannot. These rules were added together, and not measured apart.

Those rules, and the veto's pairs of lesser faults, then listed too much. Four changes together placed 295 of 338 where 287 were before, on 67 runs of CI's seed whose misses had been read, with no grave run among those or 82 others:
a rival must not be one that the traces went round; the partner of a switch's own port is not listed; a switch's ports and their twins are not widened; and a cable of a bundle that traces tell apart has no twin in series.

## Wrong guesses

| guess | what happened |
|---|---|
| Two racks' switches can be told apart by better weighing | With 16 uplinks the planner sent next to nothing within a rack, so every train crossed both. The veto took that traffic for granted |
| The odds against the pairs are evidence like any other | The allowance for errors in the counts grows with the hits, and ate them: two lossy host links became their switch |
| The better of the two fits can stand for a site | A picking fit explains any uneven load a little, so it crowded out the even links and the even switch that should have replaced it |
| A picked pair may lose twice as many trains as it is thought to send | A spine then explained two faults in its plane. The limit is 1.4 |
| Links whose rates differ sevenfold are separate faults | A polarized hash gave an uplink a fifth of its presumed load. The link out of the switch was named |
| Heavy loss can be tried as total loss is, with every displaced site a rival | Three tests of the simulation failed: siblings stayed listed after reroutes. It now only waits, and not on links that lead up |
| In a test, only clean controls matter | Half of the controls were harmed, and four harmed witnesses then looked like a link |
| A fault that keeps to another's picked pairs is that one's echo, and can be dropped | It kept a wrong wide fault from being split. With a guard for that, no case showed a gain. It was in 419d402, and is gone |
| Any link with few traces stands on a sibling's hits | After a reroute the healthy sibling has only stale traces, and so the larger share. The rule is for sites that need no trace |
| A switch that loses within its own pod clears the other pod's, however small that share of its hits | In the two runs that it was written for, the plan sent next to nothing within a pod. It changed none of 59 runs |

None of the other losers was committed on its own.

## What is left

- A storm is sampled apart for traced and untraced hits, so pairs whose senders trace more seem to lose more. One switch is then fitted as several faults. It stays listed; the cure would be weights.
- A heavy port beside a faint switch gets few traces, since faint losses may empty a sender's budget.
- Picking under a tenth of a pair's trains is not fitted.
- With two pods, or a pod of one rack, the plan may send nothing that tells a switch from its neighbours, and they are listed together. Traffic within each, as two racks have, would cure it.
