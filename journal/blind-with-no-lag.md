# The leader was blind, and its lag read 0

## Problem
At 4,000 hosts with 200 standing faults the leader found nothing for minutes. `analysis_lag_seconds` was 0, because it measured how long reports waited to be read.
The locator read them at once, and queued them behind a weighing that did not end.

## Design
The lag is now the present less the time up to which evidence has been decided. It grows with the clock, so a locator that is stuck need not report anything.

| choice | rejected, and why |
|---|---|
| The old locator has decided up to its oldest hit that was never weighed | The start of its last finished step. A step finishes at once while a pool rests, and one weighing takes only 6 s of hits |
| A term starts with no lag | Counting the reports that a new leader reads again, which would make every failover 90 s of blindness |
| `between` keeps a gap for good where the lag passed 15 s | Only holding the answer back until the leader catches up. Hits expire after 70 s, and a late leader runs no tests, so catching up does not find what was missed |
| The leader itself pages | Only Prometheus rules, which a site with just a webhook lacks |
| That alert's finding is made up by the sender | A saved finding. Locators, `between` and the page would each have needed an exception for it. The cost is that it cannot be acknowledged |
| It pages after 45 s in which it saw the lag over 15 s | One reading over 60 s. A leader that wakes from a pause would page, and weighings of 50 s each never would |

## Measured
One collector and 2,000 played agents with 200 standing faults shared three cores, in one run. The lag read 10 s after 10 s, 49 s after 50 s and 109 s after 111 s, with four findings open.
The webhook got `DropsightBlind` at a lag of 61 s. Two of 23 scrapes gave no figures for the fleet at all, which is one more reason not to rest on Prometheus.

## Left open
Leaders that each last under a minute never page for this.
