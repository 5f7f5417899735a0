# Traces overrule the topology file

## The problem

On FRR routers, with one host under the wrong leaf and one cable missing, four faults gave 6 to 8 pages and `status` had 28 notices. Once, a cable that does not exist was named.
The locator believed the file, and treated each trace that did not fit as a reason to doubt a hit. One missing cable gave a notice for every device that a trace had last heard before it.
Three earlier fixes had each added a rule for such doubt (`cable-that-the-file-lacks.md`, `beside-a-wrong-row.md`). None could name the faulty cable, because the locator had no such link.

## The options

| | why not, or why |
|---|---|
| More rules for doubt in the locator | Each fits one case, and the best result is `unlocated`. Rates stay planned for the wrong racks |
| Let `route.Fabric` learn cables, as it learns peer links | Links have fixed numbers in the meter, the pools and the roster. `beside-a-wrong-row.md` rejected this for the same reason |
| Infer a whole topology from traces, and compare the two | A drained cable, a silent switch and a thin sample all become differences |
| **Edit the file where traces contradict it, and put that in use as a load does** | Chosen. The planner, the locator, `verify`, `impact`, `between` and `path` need no second mode. Ids, failover and replanning exist already |

The invariant is that only what was seen counts against the file. With a right file, the comparison returns the topology that it was given, and nothing else happens.

The operator's file is saved beside the correction, and the differences are the comparison of those two. So a new leader has them before it has any trace, and no notice comes twice.
A load dates the cables that it changes, and older evidence then blames none of them. A correction is dated to the last trace across a cable that it removes, which is usually none.
So hits from before the correction are weighed again on it, and a standing fault keeps its finding.

The comparison does not lay traces with `route.Fabric`, although that knows chassis, tunnels and layer-2 hops. Its ways between all racks would cost a second cache of up to 100 MB.
Three plain rules cover those cases: a switch may follow itself, two leaves may follow each other, and so may two switches that are joined through ones that never answer.

## What each step gained

All figures are from `dropsight-virtual random --wrong-rows 0.03`, and name the runs of seed 101 that showed the need.

- **Addresses that leave with their cable.** A file that lacks a numbered cable lacks its ports' addresses too, so with replies from ports, no known switch answers across it.
  The switches after a stranger say whose it may be. Two strangers that point at each other give the cable.
- **Rounds of surveys on demand** (run 10). Routine surveys ask only the hops that the file says are needed, and a host traces a whole path every 15 s. In 45 s, 11 hosts had crossed a missing cable under four times.
  The leader now asks for a round after each correction, and while a contradiction stands. It does not ask on a first odd trace, since route changes give those on a right file.
- **The sender's leaf is taken as known** (runs 41 and 43). I had assumed that a whole survey asks every hop. Agents ask their own leaf and the receiver's about once a second, to stay within Linux's limit.
  In run 41, two missing uplinks were never seen in both directions. In run 43 a swap took 34 s, and gave two wrong places meanwhile. A leaf that answered when it was last asked now stands in for the first hop.
  That cured run 43, but not run 41: on two tiers, a burst of surveys asks only the middle hop. So a round on demand is followed by 15 s of whole surveys at the pace that a leaf answers, and two crossings at a leaf do in either direction.
- **Shortcuts** (run 12). An invented cable cannot be told from a drained one, and mostly does no harm. One between pods does: the file then has a single way between two racks, agents see no need to trace it, and the
  locator lays hits on it. Demanding two longer traces in each direction took 16 s, and gave a wrong place. Two in all are enough, since no Clos fabric has such a cable.
- **Mixed traces** (runs 20 and 49). Spraying joins the halves of two paths, which looks like missing cables. The first test for it, that the other halves are joined too, also hid two missing cables of one plane.
  Limiting it to switches over one leaf then let spraying through on samples of 54 traces, in a Go test. A step that mixing could explain now needs 16 crossings and no such partner. Others need four.

## What stays

The locator's rules for doubt stay. They cover the seconds before a correction, a group in mid-upgrade, and what traces cannot correct, such as a switch that the file lacks.

A port is taken from a reply only if its address always follows one neighbour. A swap at a switch that answers from its loopback is most likely between the two listed ports, but they are marked unknown: a wrong port gets a good link drained.

## Measured

| | runs | with a wrong place | placed | `diff` missed an error | `diff` was wrong |
|---|---|---|---|---|---|
| Seed 101, runs 10 to 49, before the sender's leaf was taken as known | 40 | 2 | 153 of 173 (88%) | 3 | 0 |
| Seed 1053925128, with all of the above | 79 | 2 | 345 of 363 (95.0%) | 5 | 0 |

Twelve failed runs of seed 101 were played again with a right file. Eight failed there too, so most of what is not placed is not the file's doing.

The second batch suggested three more causes. Their fixes came after it, and those runs have not been played again:

- Runs 17 and 51: the file left a leaf one uplink. Agents prefer to trace paths that the file does not fix, so nobody traced towards that leaf. In rounds on demand they now draw evenly.
- Run 42: one of 16 switches had not yet answered, and so passed for the underlay of a tunnel between two leaves. A drained switch would have done that for good. Now no uplink of the leaf may answer.
- Run 55: two hosts in each other's ports waited for three first hops each. One is enough, since no route change can make it up.

Run 46 has a leaf's two uplinks in each other's ports, among 16. That takes eight answers from each port, which a fleet of 12 hosts does not give in 45 s.

On FRR routers, the two errors of the problem above now give four pages for four faults and two notices. With a fault on the misplaced host's link and one on the missing cable, each paged once, through a failover and `--apply`.

One comparison of 128,000 traces from 4,000 hosts takes about 1 s of a busy machine's core, mostly in map lookups. It starts afresh each time. Keeping its counts between comparisons was not tried.
