# A topology that is slow to plan holds up `pause` (open)

**Found by** an independent test of the operator's tools.

## How it showed
A torus of 22 by 22 switches, in a file of 50 kB, kept `pause` and `revoke` waiting for over 20 s. `dropsight plan` on it ignored SIGTERM.

## Cause
No two of its racks are alike, so the planner lays a route for each pair: 20,592 at 12 by 12, in 1.3 s. Orders change under one lock, which is held while planning. `plan` caught signals and never looked at them.

## Fix
`plan` now ends on a signal. The wait is not fixed.

## Test
`TestAPauseDoesNotWaitForAPlan`, which is expected to fail. The signal has no test in CI.

## Cost
None.

## Attempts and wrong guesses
- A budget for the planner's work would refuse the torus quickly. But by estimate a large Clos with many missing cables takes as much, and one that is already stored must still plan.
- Planning a load outside the lock helps only the load. Pausing a rack plans again.

Neither was built.
