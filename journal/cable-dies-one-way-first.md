# A cable that died one way first paged twice (partly open)

**Found** by a test on [BGP routers](kernel-routers.md), which cut a cable's two directions 0.5 to 0.9 s apart.

**Cause.** Each direction got a finding for its link. Only a cable or a switch could be graded as routed around, and the first finding is due about 2 s before the second direction's losses are reported.

**Fix.** A dead link is graded as its cable if a finding or a verdict has a total loss on the way back that ends with its own, or on the cable that follows it. Once its lost five-tuples have been traced round it, that is supposed for 5 s, while the reports may still come.

| the way back dies after | pages before | now |
|---|---|---|
| 1.5 s | 1 | 0 |
| 2.5 s | 2 | 1 |

Retraces alone were not enough on BGP routers: they infer the link down to a leaf, so they seem to cross it while it is dead. Two of three runs still paged, and their recorded inputs no longer do, now that verdicts count too. Three further runs did not page.

**Still open.** From about 2 s on, the first finding is due before anything shows that routes have moved. Two attempts failed:

- Taking the end of traces over the way back as the sign. A link is surveyed only once or twice a second, so 1.5 s of silence is chance, and ordinary black holes would have paged late.
- Looking up the retraces of unanswered visits too. None had come in by then.

**Tests.** `TestACableThatDiesOneWayAMomentFirstIsOnlyAWarning`, `TestTheWayBackOfADeadLinkDoesNotPageAsRoutesLeaveBoth` and `TestABlackHoleThatIsDrainedAtOncePages`.
`TestACableThatDiesOneWayFirstIsOnlyAWarning`, with 2.5 s, is still expected to fail.

**Cost.** A link that is dead one way, and that routes leave within about 2 s, is a `warning` first, and pages 5 s after its last loss.
