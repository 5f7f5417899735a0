# Six ways in which CI failed by chance

**Found** by CI itself, on commits that had passed it or would.

| test | how it showed | cause | what was done |
|---|---|---|---|
| `TestTracesThroughRouters/IPv6` | The second router did not answer | The kernel gives a new link its carrier and IPv6 address up to a second late, so a neighbour solicitation was lost. Measured: most set-ups returned that early | The set-up waits for them |
| `TestABridgeHidesNoLoss` | It took 17.6 s, not 9.5, and 107 of 197 losses stayed unknown. 8 more runs passed | Probably the product: [`probe` stopped answering too soon](probe-lost-its-last-losses.md), which gives the same signs. The first guess was the kernel's lock on links | Fixed. Starting the unit tests later, on that guess, was not shown to help |
| `ports/ten-at-once` | Three floor faults on one switch's links were called that switch | A known way to a wrong place | [Fixed](three-ports-named-their-switch.md) |
| `TestALeaderStaysWhileAllDisksAreSlow` | It handed over, once. 72 more runs passed | The product: [an idle disk passed for a fast one](idle-disk-passes-for-fast.md) | Fixed |
| `TestRestartWhileCutOff` | The race detector stopped it, once | An attempt that outlived its call read the client's secret while the restarted uplink set it. Only tests use one client twice | The secret is read atomically |
| `TestUnequalWeights` | It used up a budget in 2 of 4 runs of CI, and passed 3 of 3 by itself | Not seen. A lead from two more passing runs: the light link's learnt weight stayed 1.6 times too high for a minute, so 0.03% read as 0.015% to 0.024%, where the test needs 0.015%. Weights are refined only once they are clearly off | Nothing |

`lab history` and `TestBlackHoles` failed by chance too, and each time it was the product.

`TestCongestion` failed in its one run by itself, on two cores that paused agents: neither port showed as congested within a minute. In a replay of the leader's inputs no verdict stood in that time, so the search holds the finding back, and not its grading.
A guess: a burst every 3 s scores too little, since each instant is capped and each relapse costs. No fix was tried.
