# Four changed checks had become weaker

**The fixes and tests of this entry are only in [a patch](work-kept-as-patches.md).**

**Found by** an independent review of the changed tests. It read every changed or deleted line of a test, a fixture and `failures.txt` from 05c4d0c5 to 9ddc6ad6.
Nothing under `.ci` and no budget had changed. Where a table gives a mutation, the product was changed in that way and the tests were run. The other verdicts come from reading.

## Weaker, and restored

| change | what no longer failed | what fails now |
|---|---|---|
| Three lines of `failures.txt` excuse steps of the drain hook | A line names a whole step, so CI would have borne with a hook that took a rack's last way. Two steps also ended before they looked at the routes | An unsafe drain is a grave failure, which those lines do not fit. The two steps check the routes even if the fault stays a list. The review did not run these steps on routers |
| `TestAFindingPagesOnceForEachTenfoldGrowth` moved from store format 8 to 9 | A group applies format 8's rule until every member is upgraded. Two mutations that made it page at ninefold growth passed both tests of growth | The table runs in both formats, and fails for both mutations |
| `TestALeaderStaysWhileAllDisksAreSlow` has even writes | With a disk's past fading in 0.1 s instead of 3 s, the old test failed in 1 of 8 runs, and the new one in none of 6 cases | `TestADiskThatVariesAlikeIsNoFaster` feeds uneven writes in virtual time, and always fails for that mutation |
| The tests of `probe` run at nice -10 | No assertion changed, but the conditions did. Two tests had failed beside busy loops for a real weakness: a receiver that is held up vouches for no train that was lost whole | `TestTrainsThatWereLostBeforeAReceiverWasHeldUpCount` shows that in virtual time, and is expected to fail (`held-up-receiver`). The priority stays, so the weakness is marked and not mended |

Replacing the test of slow disks was right in itself, since the old one could make a follower truly twice as fast.
If the leader gives way to any follower, both tests always fail. If it gives way to any faster one, the old test failed in 6 of 8 runs and the new one in 6 of 6 cases.
Neither failed when it gave way to one with three quarters of its delay.

The three excused steps are new or restored, so they may be marked as expected to fail. Their lines still bear with a hook that never answers there.

## As strict as before

| change | why |
|---|---|
| `TestAReportOutlivesACrashOnAHungDisk` was split | Its old case was expected to fail, and must now pass as `TestAReportOutlivesACrashWhileSyncsHang`. That fails if the reserve waits for a hung sync again. The patience of 500 ms, once 1 ms, still runs out, because the sync never returns meanwhile |
| `TestTheLastLossesOfARunCount` leaves out what a standstill hid | Those probes used to count as a host's drops, which the test never checked. It fails for the same runs as before |
| `TestReportsAreSavedCompactlyAndListedAsTheyCame` waits for format 8 or later | Only the wait changed. Both formats save reports by the same code |
| The tests of `review` enter rates instead of open findings | They fail if the diary drops the rates. The step from a finding to its rate moved, and `TestAnOpenFindingIsReviewedByItsMeanRate` fails if that is left out |
| The fixtures of `impact` and `alert` give each link a state | The cases and their answers are the same. A suspected link still outranks a traced one |
| The fake store of `alert` asks the overview whether the leader is blind | It has the same inputs, and now uses the product's own rule |
| The tests of `watch`, of restores and of departures | A call gained an argument, or a helper was split off. No case or assertion changed |
| The test of listing moved to its own package | It has the same data. `TestAcksGiveLatenciesToAPercent` moved unchanged |
| The test of upgrades opens 0.7.0's data too | That is one case more |

## Open bugs that now have a test

Bugs 4.1 to 4.6, 6.5 and two parts of 6.6 have tests that are expected to fail. Many first run the case without its trigger, which must pass.
The tests of cabling stop at the wrong topology, and do not follow it to a page. The layout on a phone, the scale of plots and Verify's Stop have no test.

One bug is new. In the simulated fabric, a host that moves to a leaf with another gateway address leaves the map wrong for at least ten minutes (`moved-host`).
The older test of a moved host gives all leaves one gateway, which hides it. It has not been tried on real routers.
