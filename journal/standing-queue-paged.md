# A standing queue paged

**Found** by [repeating `ports/queue-or-fault`](four-wrong-places.md#a-standing-queue-pages-more-often) in virtual time: the port that is loaded to 120% paged in 3 of 16 timings. There were two causes. No commit was found that made them commoner.

**Its worst second passed for an outage.** A quarter of the probes, lost for a second, pages whatever the delay. But once most trains are harmed, the rate is that of the harmed trains alone. This queue lost 16% on average and about 23% in that second, and was rated at 30%.
Now most trains must each have lost about a quarter, as under a silent fault. Otherwise the loss is taken over all trains, and must exceed a quarter by what luck gives a queue: 8 points over one second, and 2.5 over ten.

**It hid its own wait.** A wait is taken against the pair's quickest recent probes. When the queue stayed full for half a second, those had stood in it too, and a third of the hits seemed to have met no queue. That passed for a silent fault beside it.
A short wait now counts for neither side if at least half the trains of the same instant were held up, and the queue overflowed just before and after too. Single losses keep theirs.

With only the first mended, 1 of 16 timings paged, by the second. With both, neither that timing nor the first did, nor any of 10 on a new seed. In one of those the faint fault on another congested port paged after 15.3 s, as it did before the change.

**Test.** `TestAQueuesWorstSecondIsNoOutage` and `TestAQueueThatStaysFullShowsNoFault`.

**Cost.** Loss of 25 to 33% that is brief, uneven and has a queue's delays no longer pages by its rate alone. Nor do bursts by their waits, if they are amid a queue's overflow and its trains outnumber theirs.
