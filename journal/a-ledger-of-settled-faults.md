# A ledger for the faults that go on

## The problem

The leader weighed every hit of every standing fault again and again, on one goroutine. Beside 200 standing faults a
leader of 4,000 played hosts placed none of 100 floor faults, and was 32 to 60 s behind. Beside 120 faults of 0.3% on 300
hosts it fell 134 s behind, and after a failover it closed live findings. It was short of time, and not of evidence.

## The design

From 8 lasting faults on, a light loss that crossed one of their links goes to a ledger as it arrives, and to no pool.

- The finding stays in the tracker, and only gets its hits another way. A prototype took settled findings out of the
  tracker instead, and so needed a second way to publish them. Here closing, endings and total loss work as before.
- Hits are held until they show that the fault went on. They are counted again at each review, so late reports do no
  harm. A cumulative sum would have taken those for the fault's end.
- A link goes back to the search only when vouched trains show that it has stopped, or routes have left it. Only then
  can its finding close. So a finding no longer ends because another has taken its hits.
- Nothing new is replicated but one flag in each checkpoint. A new leader settles the saved findings before it reads any
  report, so it never takes their hits for background, and the planner has no cause to raise the rates.
- A ledger's hits stay in the index of recent losses for 35 s, so recalls take them back.
- Agents send no warning, follow-up or retest for a light loss across a settled link, and let its report wait 1.5 s.

## The seven false blames of the first version

Its one run on real collectors (300 hosts, 120 faults, a failover) placed 88 of 100 and had 7 false blames. The
simulator, given a failover and agents that heed settled links, showed 1 to 4 in each run. None was on a link that had
always been healthy. Each was a floor fault's finding that took stray hits 7 to 15 s after its end, and so opened again.

The strays came from links that the ledger had released by mistake, 14 of them at one failover. A release put seconds of
that link's untraced hits into the pool at once, and had the search go through all that time again. The causes were:

| cause | cure |
|---|---|
| A few hits that reached a settled finding by any way counted as a dispute. A new leader's replay gave it some | Only a verdict of its own does |
| A first rate from the search was up to four times too high, and the true count then looked like an end | A link that still has losses of its own takes a new rate |
| A host that is cut off has vouched for 3 s whose losses it has yet to report | Only vouched trains from 4.5 s into the lull count |
| A released link's untraced hits were mostly other links' | The ledger is offered them again first |

The earlier guess was that the baseline was too low. It was, at 3.7e-6 for a true 1e-5, since the pool lacked the hits
of the 65% of paths that cross a settled link. Traced hits are now weighted up by that share, which gives 7.8e-6 there
and 9.9e-6 on 1,000 hosts. That was not the cause of the blames.

## Who gets a hit that has no trace

Half of all hits have none, since a heavy fault uses up the answers of its own switches. Three rules were tried.

1. The ledger takes it if settled links are likelier than the baseline. On a noisy fabric a mended link could then live
   on the untraced background, and the baseline lacks those hits.
2. The baseline is drawn as one more cause. That left 300 to 600 hits a second in the pool at 4,000 hosts, nearly all of
   them heavy faults', since the background's hits between the same racks do get traces. The search made warnings of them
   that listed a whole pod's uplinks, and they were the costliest hits to weigh.
3. The baseline is drawn by its chance to give a hit without a trace, which is measured between racks that no settled
   link joins. That leaves under 20 a second, and was chosen.

Among settled links such hits go by rates, so a faint fault beside a heavy one would draw ever more. Two things check
that. Whether a fault goes on is decided by the hits that surely crossed it. And its rate is lowered to what the loss
within those trains allows, as `rate.Count` does for other findings.

## What agents no longer send

These are simulated, at 4,000 hosts with 200 standing faults, in requests a second.

| | heartbeats | reports |
|---|---|---|
| Nothing settled | 12,000 to 18,000 | 10,000 to 15,000 |
| No warnings for settled links | 2,700 | 10,300 |
| Reports of only such losses wait | 2,700 | 9,200 |
| Those with untraced losses wait too | 2,900 | 3,900 |

One in eight losses on a host's settled link is still traced, since its place cannot be confirmed without traces.

## On real collectors

With the above, 4,000 played hosts on 32 idle cores still failed: 5 of 100 floor faults, and a lag of 30 to 40 s. The
simulator passed 60 of 60 with no time charged, and showed the same failure with it. The logs gave three causes.

1. The baseline is measured only up to the oldest hit that waits, and the search had waited for the census. Without a
   baseline nothing is screened, so each weighing had 25,000 hits and 110 verdicts, postponed most, and never got to the
   oldest. The background is now measured as the wait ends.
2. A leader that was short of time kept to one lane and ordered no tests, for up to a minute. Beside settled faults a new
   one may need its test, so one lane now only lets a late weighing finish.
3. Small things. Each warning looked through a link's surveys for what is masked, which took 11% of the core. Half of
   all warnings had no trace, and went straight to the ledger. The sum over a minute ran every 5 s, and took 1.4 s.

Then 3,000 played hosts, three collectors and a failover, all on 8 cores, gave 99 of 100 placed and paged, with a median of
2.3 s. All 76 standing faults paged in time, none closed, and no finding was false. The leader took 1.8 cores and 2.8 GB.
That is one run, with seed 21, and these changes were not measured apart.

## What the ledger takes from a new fault

Two of 60 floor faults at 4,000 simulated hosts were missed, or only warned of, in three runs of one seed. Both were in
racks whose heavy settled uplink used up the senders' traces, so the ledger took most of their hits. The search then read
0.03% as 0.007%, and the counters for tests wore down as fast as if they saw everything.

The ledger now says what share of a link's hits it leaves. That goes by the link's surveys, and by the share of each
sender's losses that it had no trace left for. A trace that was sent and not answered does not count, since that depends
on the path. Counters wear down by that share, and a verdict's rate is divided by it. That seed then placed and paged all
60, with no time charged. Beside 120 faults on 300 hosts, up to 4 floor faults in 100 had stayed warnings; none did in two runs.

## Closing among many faults

An overloaded leader at a background of 1e-4 closed one live finding that was not settled: the search had no time to give
it hits. Among many faults, a lasting finding now closes only if a plain count of the traced losses across its link agrees.
That replaces a rule which asked the sampler's spots, and so held only for links with 40 hits in one weighing.

## Where the leader's time goes

These are shares of the locator's one core at 4,000 simulated hosts, with two floor faults a second.

| | |
|---|---|
| Reports, chiefly laying traces | 20% |
| Surveys | 15% |
| Warnings | 13% |
| The search | 24% |
| Once a second: the ledger, the baseline and the weights | 9% |
| Tests | 7% |
| Findings | 6% |

A leader that is short of time now keeps one routine survey in three. A harm that was withdrawn had read the whole pool at
every step, for a minute, which took more than all of the above in one run.

At a background of 1e-4 the pool gets 9 hits a second for each host, and one core is not enough. With time charged, 1,000
hosts placed 39 of 40, and 2,000 placed none of 20 in time. That needs traces to be laid on other cores.

## The issue's table

Each row is one run of `bench/livedin` with a fresh seed, three collectors and one failover. The first two shared 32
idle cores for 280 s. No run of 30 minutes was made.

| fleet | floor faults placed, paged | standing faults | false blames | the leader |
|---|---|---|---|---|
| 4,000 hosts, seed 38726 | 95, 94 of 100; median 1.9 s | 102 paged once, none closed | **1** | 2.1 cores, 2.9 GB, up to 16 s behind |
| 300 hosts with 120 of 0.3%, seed 137885 | 98, 98 of 100; median 0.8 s | 120 paged once, none closed | 0 | 0.8 cores, 1.6 GB |
| 4,000 hosts on 18 cores, about 40% of whose time was stolen | Not scored, since it did not end in time | Paged only after 69 to 90 s | Not scored | Up to 90 s behind |

The false blame is a floor fault's closed finding that opened again for a hit 46 s later, at the failover. Its cause was
not traced. The misses are probably tests that began late: the locator's core is 86% busy, and the simulator places all
with no time charged. The last run also had weighings pause for tests more often. It cannot tell that from the stolen
time, so that change was left out. In the virtual lab, an earlier build with about 290 real agents beside 30 standing
faults named 70 of 70, and blamed no healthy link.

One simulated link that loses 0.0044% paged, as a brief fault near the critical rate. Asking that the 30 s before such a
fault be clean did not stop that. The link may have been drained until then. The rule now asks for 8 clean seconds after it
instead, which has not been played on that seed.
