# A later fault moved a finding's `first_loss`

**Found by** a review of random runs: a floor fault with nothing else on was timed 145 ms late.

**Cause.** The review took it that the change point skips a finding's own traced hits. A replay showed that the start was right for 14 s. The same port then lost nearly everything, and the finding reopened.
The start is sought afresh for each version, by the finding's one rate and its typical hit, and those were now the second fault's.

**Fix.** Once a start has been published for a first spell of 12 hits or more, at a place that stands, a later spell cannot make it later.

**Test.** `TestALaterFaultOnItsPortLeavesAFindingsStart`. **Cost:** none.

## What is left

A lost probe does not say who lost it, so background loss or a second fault on the path can pass for the first. The review simulated an estimator that knows both rates and the fault's end, on 4,000 floor faults for each row, at 36,000 probes/s:

| background | within 50 ms, at best | the product, in that review |
|---|---|---|
| 1e-6 | 98% | 86% of 29 |
| 1e-5 | 88% | 70% of 60 |
| 3e-5 | 77% | 56% of 27 |

So a part of the gap is out of reach, and a part is not. `TestFirstLossIsWithin50msOnANoisyFabric` is expected to fail.
