# A new fault got no follow-ups beside standing ones

## How it showed

CI's `standing` stage plays 100 hosts with 20 standing faults of 0.3% against a real collector. It missed about one
floor fault in five. With the losses drawn from a seed, the same faults were missed each time, so the runs could be
taped, and replayed with a log of every warning that the counters took.

A floor fault gives about 23 hits there. A fifth have no trace, and up to three quarters also cross a standing fault.
Each missed fault was left with five to eight hits of its own. Follow-ups exist to multiply so few, and the log showed
that no hit between two racks had any.

## Causes

1. Standing faults used up the receivers' invitations. Their follow-ups were 12,000 of the 15,000 hits a second.
2. `Pool.Wants` was to turn away the follow-ups on busy links. It judged a hit before the pool had marked its trace as
   usable, so every hit seemed untraced, and it turned away all follow-ups between racks.
3. The leader takes a warning for a repeat if it knows a loss on that five-tuple within a second. A follow-up comes
   100 to 300 ms after the loss that it follows, so its warning was dropped, and its loss counted only with its report,
   2 s later. By then a floor fault is over. This held on every noisy fabric, and not only beside standing faults.
4. The counters took 98% of warnings for untraced, since they left out the traced ones of named faults. They then wore
   down at a quarter of the right pace, the background raised false alarms, and the bar stood at 15 to 24.

## Changes

- From 8 lasting faults on, agents are told those links, and give their losses no follow-ups. The receiver invites
  before the path is known, so it gets back an invitation that the sender declines.
- An agent has no topology. A link is described by two sets of racks and the switches whose answer implies it, which
  the leader works out from the cabling. Learning those switches from hits would give a new version with each one seen.
- Beside such faults, an untraced warning counts by its chance of being news, and a counter wears down only by the
  share of its link's surveys that avoid them. The counters and the bar start afresh when faults are first settled.
- Causes 2 and 3 are mended where they lay.

## Measured

These are all the runs. Each lasted 160 s, had 12 floor faults, and shared five cores with two to four others.
All paged the 20 standing faults, and none named a healthy link.

| build | named, by seed from 1 on | hits a second |
|---|---|---|
| Before | 10, 9, 10 | 15,000 |
| Cause 2 alone | 11, 10 | 15,000 |
| Causes 1 and 4, without the fresh counters | 11, 10, 11, 12 | 2,800 |
| Causes 1, 2 and 4 | 11, 10, 12 | |
| All four | 12, 12, 12, 12, 12 | |

Seeds 1 to 3 suggested the changes. Cause 3 was not measured alone.

## A test that meets only the end

On a busy machine, two later runs of seed 1 missed its first fault again, while seeds 71 and 72 named all 12. The test
had begun in the fault's last 100 ms. Its first round lost 13 of 870 trains, and the next seven lost none. The first
round alone cannot be told from a link that always loses 0.005%, so the link was left as too faint. But such a link
would have gone on losing. Beside settled faults, the clean rounds now count against it.

In the loop's rig, a floor fault that ends 70 ms after its alarm was named in 3 of 24 fleets before, and in 20 after.
A link that always loses 0.005% was named in none, either way. The rule may help elsewhere too. That was not measured.

## The last round, and a late alarm

With that rule, seed 1 passed three times of three, and seeds 73 and 74 named 11 and 12. Merged with other changes it
failed four times of four. Its first fault has only four hits in its first 1.5 s, where ten are due, so only one round
meets it. The logs showed three more things, each of which holds only beside settled faults.

1. That round had no room for controls on the rack's switch, so a side of the switch stayed a rival. Had the switch been
   at fault, its other links would have given dozens of warnings. Their silence now counts against it.
2. The untraced warnings of standing faults made hosts' links look like neighbours with faults of their own.
   They are now weighed against what those faults give.
3. An agent may bring two heartbeats a second forward, and standing faults used both. A new fault's warning waited up to
   500 ms. Now only a warning that is known to be news hurries one.

The first two together named that fault in 3 of 5 runs, and all three in 5 of 5. Then the builds before and after took
turns on an idle machine of 32 cores, three times each. Each turn played 18 whole stages at once.

| | before these three | after |
|---|---|---|
| Seed 1: stages that passed, of 10 in each turn | 3, 3, 3 | 10, 9, 8 |
| Fresh seeds 5211 to 5218: floor faults named, of 288 | 288 | 288 |
| False findings | 0 | 0 |

Every miss was that same fault, so the stage still fails about one time in ten. The fresh seeds show no gain from these
three changes. Its third hit takes its counter to 10.3, and the bar is then between 9.5 and 10.6. A larger share of
probes for tests would lower the bar. That was not tried, since it raises the cost on every host.

## With real agents

The virtual lab played 48 real agents in six racks, with 10 standing faults of 0.2% and four floor faults 3 s apart,
on seeds 7 to 10. The last release named 9 of 16. This build named 19 of 20, since seed 7 was played with two timings.
Neither blamed a healthy link. Onsets are poor in both: 3 of those 9 were off by over a second, and 9 of those 19.

## Wrong guesses

- That the sample of a crowd was too coarse. Sampling 16 times more finely on suspects named the same 10 of 12.
- That warnings overflowed a heartbeat, or that tests waited for the search. Tests were off for 4% of the warnings.
- That forgiving the cold start's false alarms would lower the bar. It was back at 15 within 8 s, since the counters
  still held the odds that had raised it.

## Left as it is

The veto wants traces at six moments to have led round a heavy fault, before it believes in a new one beside it. One
miss had a verdict of score 51 and only five such traces. That rule guards against route changes, and an earlier test
names such a fault, so it stays.
