# A topology that is slow to plan held up `pause`

**Found by** an independent test of the operator's tools.

## How it showed
A torus of 22 by 22 switches, in a file of 50 kB, kept `pause` and `revoke` waiting for over 20 s. `dropsight plan` on it ignored SIGTERM.

## Cause
No two of its racks are alike, so the planner lays a route for each pair: 20,592 at 12 by 12, in 1.3 s. Orders changed under one lock, which was held while planning. `plan` caught signals and never looked at them.

## Fix
`plan` now ends on a signal. Plans are made under a lock of their own. A pause or a resume is saved under the plan in use, and the next plan makes up for it.
A host that the plan does without stays paused until then. When a plan is done, it takes up the pauses and revocations that came meanwhile, under their hosts' new names.

## Test
`TestAPauseDoesNotWaitForAPlan`, `TestAPauseAndARevocationDuringAPlanFollowItsRenamings`. The signal has no test in CI.

## Cost
None. A new leader still gives no orders before its first plan, and `resume` waits for the plan that it needs.

## Attempts and wrong guesses
A budget for the planner's work would refuse the torus quickly. But by estimate a large Clos with many missing cables takes as much, and one that is already stored must still plan.
