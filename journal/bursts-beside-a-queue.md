# Silent bursts on a congested port did not page

**Found** by CI, in one real run of `ports/queue-or-fault` out of about nine. A host's link was congested, and for 6 s also lost 20% in bursts of 5 ms. Its one finding stayed `congestion`. Version 0.3.0 [had seen the same](late-is-not-lost.md#still-open).
With three such links among 12 hosts, in the real lab on two cores, 6 of 27 went unpaged. Their hits were recorded.

**Cause.** Probes meet only about eight such bursts, each with a dozen trains. One moment counts for odds of 20 at most, and a page took 100,000. The queue's own moments in between took the odds down again.
The hosts' own delay also made many trains that had met an empty queue wait 2 to 3 ms, which counted for neither side.
One sign went unused. The fault's bursts all lost 18 to 22%, and the queue's anything from 2 to 65%. The rule for a steady share needs most of a port's hits to agree.

**Fix.** `finding/bursts.go` weighs each moment as one piece of evidence, by whether the queue had room, and by how well its share agrees with each of 75 fixed ones. The odds that it takes start at 1,000 and grow with the port's bursts, since each is another chance for a queue.
On the recordings, which it was designed on, it shows all 27 faults and none of 31 queues. In five real runs on new seeds, 15 of 15 paged, and none of the 15 queues without a fault.

A first version asked for odds of 100,000 from the start, and missed two of the 27. The second paged for a queue that always drops one share, so a third of the agreeing bursts must now have had room.

**Test.** `TestAFewSilentBurstsShowBesideAQueue`, from three of the recordings, and `TestAQueuesBurstsShowNoFaultThoughSomeAreMistimed`.

**Cost.** A congested port that is given the hits of such bursts elsewhere on its paths can page sooner. It did not in one real run with three such ports.

**Still open.** Two or three bursts are too few: mistimed moments of a queue give as much. Nor is there a sign if the share keeps changing on a slow path, or if a faint fault's single losses are no more than a standing queue gives.
`TestSilentLossThatLooksLikeItsPortsQueuePages` is expected to fail for these, and `TestScenarios/ports/queue-or-fault` may when probes meet few bursts.
