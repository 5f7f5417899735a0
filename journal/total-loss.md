# Measuring a total loss

## Problem

A lost train's trace dies with it, so the search placed black holes from counts alone. In 3,000 random scenarios about 280 holes were only listed or missed, and about 20 runs had a wrong place from one.
Yet a total loss is nearly free to test: 16 probes say whether a five-tuple is lost, and one trace which switch answered last.

## Decision

Whole lost trains start an [inquiry](../docs/inquiries.md). `locate/deduce` finds the fewest faults that every lost five-tuple may have met and no delivered one crossed.
**How many** are lost is no evidence for a place. Counts can only raise a doubt, and a doubted outage is left to the search.

## Options

Random scenarios with a black hole, in virtual time. A run is grave if it blames a healthy place or pages falsely. The sets differ in size, since not every job ran to its end.

| version | faults placed | grave runs |
|---|---|---|
| The search alone | 86.3% | 6 of 138 |
| Volleys of full trains, and a likelihood of their counts | 89.9% | 12 of 138 |
| Trains of 16, the start taken from hits, a recount for late probes | 91.3% | |
| With control traces of the switches in dispute, and known outages costing less (`9ec861f`) | 93.7% | 5 of 115 |
| No counts | 93.7% | 3 of 82 |
| No counts, and counts as doubts (chosen; other changes to the search came in meanwhile) | 92.5% | 1 of 233 |

The version with counts placed as many, but named wrong places. What a fault should have taken follows from the links' weights, and a dead cable or a drain changes those unseen.
The error grows with each volley, so more measuring made it surer of the wrong place.

Starting inquiries earlier, from acks that are merely late, gained nothing: 92.0% against 92.4% in 166 runs.

Holes that stayed listed mostly lacked answers from switches, which give one sender about one a second. Scenarios with a hole, with the senders' routine traces held back:

| held back | result |
|---|---|
| In every volley | Three more holes named and one fewer; two fewer faults in all, and one grave run (57 runs finished) |
| Only after five volleys have left a switch's hole in dispute (chosen) | Four more holes placed and one fewer; five more faults in all, and no grave run (136 runs, some from another seed). Against a later main the total was level: other faults move by a few with any change |

A hole for one pair of hosts is placed by that pair's earlier surveys, which cost no answers. No trace tells it from a link that picks pairs just before the switch, so that is taken to be too rare to list.

## Cost

A volley takes about 150 ms, and adds at most 192 five-tuples. A hole is typically named 4.3 to 5 s after it begins: 2.4 s until the first report, and 2.1 s until the volleys' probes count as lost.
With 4,096 hosts, a dead leaf and a hole between pairs, an inquiry sends about 2,600 trains and takes 0.85 s of the leader's CPU (`BenchmarkStorm`).
It took 14 s before most of a placed outage's five-tuples were no longer repeated, and candidates were pruned by their best possible gain.

## Wrong guesses

- Adding up the faults' chances for a five-tuple. A copy of a fault then gains ln 2 for each. Only the best fault counts.
- Full trains. They left a host room for ten five-tuples in a volley; 16 probes leave room for 128.
- That a silent hop is where a five-tuple died. In a storm, routine traces use up the switches' answers. Silence counts only if the switch answered the same host's next trace.
- That a five-tuple which is missing after 80 ms is lost. A link that delays by 1.5 s looks dead, so receivers count the same probes again after 2.1 s.
- That 16 lost probes mean total loss. At 95% loss, two trains in five are lost whole. Five-tuples that come back, or arrive with few probes, end the inquiry.
- Letting a fault begin in any round for free. It could then begin just after the five-tuple that cleared it.
- Giving an outage every earlier hit on its paths. It took those of the fault before it. It now goes back only while its hits follow each other closely.
- Trusting a link that nothing crosses. One that routes have left can never be cleared, and fits any five-tuple without a trace. It needs traces that lead up to it, or most of its surveyed five-tuples lost.
- That a dead port on a noisy start was the locator's miss (5 of 12 variants). The first plan for the noise made every host grow its ring at once, and that deaf moment excused 2.1 s of lost trains. The ring now waits up to 5 s for their verdicts.
- That a host behind a hole which still sends shows its links clean. No question reaches it, so its losses are never confirmed, and a rack-mate's link was named for their uplink. Its traffic now clears nothing.

## Left open

A withdrawn cable or a drained switch beside a hole can stay on its list, or keep it doubted. A hole between pairs in a fabric of a few hosts may get too few answers from switches.
A hole and partial loss at one switch give two findings. A new leader keeps a measured switch, but not a measured shortlist.
