# Places that rested on what was measured at another time

**Found by** random virtual runs of 54af0f51. Each was played again with `--debug`, and the causes below come from those logs and from reading.

| seed and run | what was on | what was published |
|---|---|---|
| 153341005, 134 | An uplink lost 0.1% while a cable of the other pod was down for 8 s | The next link down, after a list that was right |
| 139689619, 25 | Two of a leaf's four uplinks lost everything in bursts | The leaf, 7.8 s after the harm had ended |
| 139689619, 65 | An uplink lost long packets while a sibling's switch was drained | The drained switch's links, with 65 trains beside the true finding's 532 |
| 153341005, 128 | Bursts of 5% on one plane, over an uneven background | A critical list of the next plane's four twins |

Run 34 of seed 2401 was thought to page for no fault, but it passes on 54af0f51.

## Changes

1. **A survey from before or after a fault does not speak for it, if a cable on its way was down in between.** The veto knew this for the traffic that clears a suspect, but not where it asks whether the next switch had a route onwards. Both now use `speaksForFault`.
2. **Late traces do not set a small loss apart from a far larger one.** The last check listed the larger loss beside a pinned place only if traces had crossed that place amid the harm. None crosses a drained switch, so the drain was taken for proof.

Both were played together with the failed attempt below, on the random streams of 54af0f51. Run 134 has no wrong place, and places 7 of 7 faults where it placed 6. It still fails on another fault's five-tuples, as before. Run 65 passes.
The second change applies only to whole trains, so the gain in run 134 is the first's. Each has a test that fails without it. No fresh batch was played, so their cost in shortlists is unknown.

## Failed attempt

The veto tries two faults in place of a switch only for partial loss. For run 25, the last check was made to list two of a switch's cables if nine in ten traced trains kept to them, and routes would have sent at most 60% that way.
That works in a small test, but run 25 did not change, so it was left out. Why it did not apply was not traced; the run may have too few traces.

Letting the veto pair suspects for whole trains too was considered, and not run. Two ports carry most of the traffic of a switch with few racks, so a real black hole there would become a list.

## Open

Run 128 had no attempt. Its list lost 1.06e-4 from before the fault began, and was still open at the end. That suggests four links' background added up to the critical rate, so the grade is the likely error. It was not checked against the truth log.
