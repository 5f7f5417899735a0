# Telling congestion from a silent fault

## The problem
A congested, healthy port loses probes, and used to page as a bad optic. Calling a silent fault congestion is worse: it pages nobody.
Figures are from Linux routers with a `tbf` queue and CUBIC transfers, and from the lab's `congest`, a fluid queue.

## Rules on delay alone
The agent first gave each hit three times: `delay`, how much later its slowest survivor came than the quickest recent probes between the two hosts;
`usual`, the 90th percentile of that for the receiver's clean trains; and `quiet`, the lowest `usual` of the last half hour.

| rule for a queued hit | result |
|---|---|
| `delay` over 4 × `usual` (9cc5d21) | Nearly every plain 0.03% fault on the BGP fabric was called congestion. A fault there turns its link's offloads off, which makes every train on it 1 ms slower. Any path that becomes slower would do the same |
| Against `usual` alone | Under steady TCP on a host's own link the clean trains wait too. Only 14 to 28% of the hits were slower than `usual`, and 15% of a silent fault's |
| A run of lost probes, `delay` over 2 × `quiet` and 0.7 × `usual` (9d1c1bf) | Of a floor fault's hits 94 to 100% are single losses, and of a queue's 3 to 12% lose one or two. But runs of 20 on a slower link were congestion in 6 of 9 cases |
| The same with a third of `usual` | Three recorded bursty faults that had paged became congestion |

A fault beside a queue was found by fixed shares in any 2 s: single losses over 30% of the queued hits, and so on. A queue that lasts gets many such looks, and paged by chance in 1 of 6 cases.

## What the evidence lacked
My guess was that a slow link only draws a train out, so that its *first* survivor would show no wait. That was wrong: the kernel forwards a train hop by hop as a batch.
I recorded several signs at once instead (10th, 50th and 90th percentiles, a 3.2 ms queue):

| | first survivor's wait | held-up clean trains that waited longer | lost the train's tail and no more |
|---|---|---|---|
| The queue | 4.5, 7, 10 ms | 0, 0, 6% | all |
| Runs of 20, on a slower link | 0.5, 0.9, 1.2 ms | 15, 56, 78% | 15% |
| 0.03%, on a slower link | 0.7, 1.1, 1.6 ms | 12, 40, 62% | 1% |

So two signs were missing.
- **The rank among trains that also waited.** A queue drops only at its fullest, and a fault at any time. The 90th percentile of all trains had been the wrong control, since most take other paths.
  The controls are now the same pair's clean trains that waited half to twice as long, within a second. They need no trace, and a deeper queue elsewhere does not count.
- **Where in the train the probes were lost.** `tbf` takes the tail, and a fluid queue scatters its drops. Neither leaves one gap, and they seldom take one probe.

## One likelihood ratio
Each hit is reduced to a shape and a wait. A table gives their chances under four kinds of fault, on a quick path or a slow one, and the *most* that any queue gives.
One average queue would not do: each real one would look like a fault beside it. The chances are round figures chosen from the recordings, not fitted.

That bound was too lenient for single losses: 90 of them among 240 lost tails stayed congestion. A queue is now allowed them only as far as it also scatters its drops.
Waits under 8 times the hosts' own delay are not ranked. With them, the table had to allow a queue so many ordinary ranks that scattered bursts on a slow link could never page.

A finding is `congestion` if the queue beats every fault. A cumulative sum test looks for a fault that has a share of the hits, and pages at odds of 100,000.
Its first version paged for a 15 ms queue in the lab. Two things were then changed together: hits that another fault may have caused are left out, and one moment counts for odds of 20 at most.
Single losses at under half of the critical rate are allowed for, or a trickle would page as soon as its port was congested.

## Loss that comes only now and then
A whole train lost once a second gave no finding in 7 of 9 cases, and never paged. There were three causes.
- A lost train's trace was believed only while the loss went on, since routes may have moved. But a link that dies takes all of its trains. One that is lost alone, where no route was seen to move, is now believed.
- The count over the last minute left out whole trains.
- In a small fleet the port's own runs became the fleet's baseline for runs. The links that have a third of them are now left out of it. A recorded incast was then named after 49 s, not 66.

TCP bursts every 3 s still took a minute to name. Scoring them over the whole minute, rather than the times that were fitted, changed nothing in two recordings.
The limit was the least baseline, 2e-5, which made a hit worth only 2.4. A train that is held up and loses its tail now gets a fiftieth of that. Four recorded ports were then named in 32 to 44 s.

## Heavy loss
In the lab, 30 to 60% silent loss on a host's link slowed its trains too, and was called congestion. So a site that loses a quarter of its probes, from most of its trains,
for a second pages whatever the delay. A limit on the rate alone made three recorded real queues page, since a short burst's rate is estimated high.

## Bursts that delay cannot tell from a queue
Bursts of 5% loss on a host's link were called congestion, in the lab and in virtual time, and so were bursts on a path with 3 or 10 ms added. There were two causes.

**Three late hits made a queue for 1,700.** Once any three were held up, every wait over a third of theirs counted as "too shallow to show", which speaks for neither side, and the shape then favoured the queue.
A wait that nine in ten clean trains stay under now always counts as none. That alone mended the host's link in virtual time, 10 variants of 10, and neither slow path.

**Delay was the wrong witness for the rest.** I had meant to count the controls that waited *clearly* less, since on a slow path they all wait alike. Recorded on three busy cores, that separates nothing:

| real lab | median wait, over `quiet` | controls clearly shorter | hits within 2σ of the median share lost |
|---|---|---|---|
| Queues of 2, 5 and 15 ms, and a standing one | 3 to 10 | 50 to 76% | **36 to 43%** |
| 20% bursts, 3 ms added | 3.9 | 49% | **80%** |
| 5% bursts, 10 ms added | 7.6 | 48% | **88%** |
| 5% bursts on a host's link, nothing added | 2.5 | 49% | **95%** |

The last row's trains really were late, as software that drops a part of a train is slower with it. But a queue drops what exceeds the line's rate, which changes from moment to moment, and a bad link drops by one chance.
So a finding pages if over two thirds of its scattered losses agree, and that is 2.5σ over a half with each 50 ms counted as one toss. While over half agree, `congestion` waits up to 6 s.
A χ² over pooled moments, tried first, missed both slow paths: a tenth of their trains had crossed a real queue too.

Virtual time, with all of these in one run: in 6 variants all bursts paged, and so did 1 of the 24 queues that had no fault of their own. The price is that a queue under a perfectly steady overload pages.

In random runs most queues that paged had been given the first hits of another fault, before that was found. Counting only the hits that were traced across the port (aaa1bf3) mended four of six such runs.
But a congested port uses up the traces, so a silent fault on it then went unpaged in 8 of 16 simulations, against none. It was taken out: a needless page costs less.

## What cannot be told
- A queue must about double the delay that hosts add by themselves.
- Bursts of *scattered* loss at a changing rate, on a path with a constant extra delay, have only their rank against them, and need about 75 hits. Under noise they never page: with 3 ms added in the lab, 38% of the controls waited longer. So did 31% at a queue of 2 ms, and 26% at a standing one.
- In a large fleet a pair seldom has a second train on the same uplink within a second. The shape then decides alone.

ECN marks were not built: see [the sign of a full queue](queue-delay.md). Nor was a burst through the suspect port, which would add load where there is too much.

`tbf` is no switch. It splits large offloaded packets, which adds about 1 ms by itself, and drops small ones whole. Its shallow depths are easier than a switch's would be.
