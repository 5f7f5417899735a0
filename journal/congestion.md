# Telling congestion from a silent fault

## The problem
A congested, healthy port loses probes, and used to page as a bad optic. Calling a silent fault congestion is worse: it pages nobody.
The agent gives each hit three times: `delay`, how much later its slowest survivor came than the quickest recent probes between the two hosts;
`usual`, the 90th percentile of that for the receiver's clean trains; and `quiet`, the lowest `usual` of the last half hour.
All figures are from Linux routers with a `tbf` queue and CUBIC transfers.

## What was tried
| rule for a queued hit | result |
|---|---|
| `delay` over 4 × `usual` (9cc5d21) | Nearly every plain 0.03% fault on the BGP fabric was called congestion. A fault there turns its link's offloads off, which makes every train on it 1 ms slower. Any path that becomes slower would do the same |
| Against `usual` alone | Under steady TCP on a host's own link the clean trains wait too. Only 14 to 28% of the hits were slower than `usual`, and 15% of a silent fault's |
| A run of lost probes, `delay` over 2 × `quiet` and 0.7 × `usual` (9d1c1bf) | Chosen. Of a floor fault's hits 94 to 100% are single losses, and of a queue's 3 to 12% lose one or two. So single losses can acquit a queue, although long runs cannot convict one |
| The same with a third of `usual` | Three recorded bursty faults that had paged became congestion, and in 13 recorded lab runs 36 faults were placed instead of 39 |
| Also any `delay` over 1.1 × `usual` | No recorded run changed |

## A silent fault on a congested port
The first rule counted, in each 2 s, the hits that failed the test above, and paged when they were over half of the queued ones, or single losses over 15%.
Under steady TCP a queue's own hits came to 95% and 17%. The rule now takes the queue's depth from the median delay of its queued hits. A tail drop happens only
when the queue is full, so a hit that waited less than a third of that depth is another cause's, and few of those are needed. Single losses that did wait are allowed up to 30%.

## Heavy loss
In the lab, 30 to 60% silent loss on a host's link slowed its trains too, and was called congestion. So a site that loses a quarter of its probes, from most of its trains,
for a second now pages whatever the delay. A limit on the rate alone made three recorded real queues page, since a short burst's rate is estimated high.
Asking for only half of the runs to be queued, instead of 60%, took the page from two recorded silent faults. Such a finding can still read `congestion` for its first second.

## Figures
`go test ./scenarios/bgp -bgp -run Confusion -confusion 3 -parallel 1 -v`, on 4 cores of an AMD EPYC VM. Each round harms one uplink of each of six leaves for 12 s.
The queues hold 3.2 ms, 400 µs and 100 µs, and there are three rounds with each.

| truth | cases | paged | `congestion` | another warning | no finding |
|---|---|---|---|---|---|
| A queue of 3.2 ms under TCP | 6 | **1** | 5 | | |
| A queue of 400 or 100 µs under TCP | 12 | | 12 | | |
| 0.03% silent loss | 9 | 9 | | | |
| The same on a congested port | 9 | 9 | | | |
| Runs of 20 lost, on a link that also became 1 ms slower | 9 | 3 | **6** | | |
| A whole train lost about once a second, with no delay | 9 | | | **2** | **7** |

## What cannot be told
- A queue must about double the delay that hosts add by themselves. In the lab, whose forwarders add up to 2 ms, a queue of 10 ms is congestion and one of 2 ms pages.
- A bursty silent fault on a path that has also become slower looks just like a standing queue. Dropping the test against `quiet` would make it page where the slow path carries
  a tenth of the receiver's trains, and would also page for every host link under steady TCP. That is far commoner, so the test stays.
- With offloads off everywhere and every probe through one 300 Mbit/s queue, four of six runs (0.4, 1 and 3.2 ms, steady and in bursts) were congestion. Both at 1 ms paged:
  a train of long probes is larger than that queue, and loses one or two probes with no other traffic.

`tbf` is no switch. It splits large offloaded packets, which adds about 1 ms by itself, and drops small ones whole. The shallow depths above are easier than a switch's would be.
