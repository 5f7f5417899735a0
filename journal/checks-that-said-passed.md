# CI excused false blames, and passed stages that had not run

**Found by** an audit of the checks.

## How it showed
A BGP test that blamed a healthy link used a budget like any other failure. On a small machine, the random stages printed `passed`. A line of excuses that no longer fired was never noticed, and no test kept the cable that dies one way first.

## Cause
The BGP tests gave the list of excuses only the names of their failed steps. A stage's result was its exit status.

## Fix
A false blame is passed on as a grave failure, which no budget fits. A stage that is cut short says `NOT RUN in full`. Each named excuse is an expected failure with a known issue, and CI lists those that did not happen. `known.Expect` does the same for Go tests.

## Test
`TestNoBudgetExcusesAGraveFailure`, `TestAnExpectedFailureIsOfOneTestAndIsMissedWhenItIsGone`, `TestOnlyTheNamedFailureIsExpected`, and `TestCableThatDiesOneWayFirst`, which may fail by paging. It did not in its first run.

## Cost
CI can now fail on a false blame that it used to bear with.

## Attempts and wrong guesses
The budgets for real-time tests are still there. Their causes are open bugs of the locator that strike now one test and now another, so no line can name one test for them. `hard/` still has one timing, and the demo its easier workload, whose harder form runs as `fabrics/two-tiers-egress-replies`.
