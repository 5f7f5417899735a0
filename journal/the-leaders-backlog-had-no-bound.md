# The leader's backlog had no bound

## How it showed
An independent test at scale played 300 hosts with 120 standing faults. The leader passed 17 GB in three minutes.

## Cause
While a weighing was paused, the collector read every new report and queued it in memory. The pool, in turn, dropped hits that it had never weighed once they were too old or too many.

## Fix
A locator is `Full` when 150,000 hits wait, or one has waited for 30 s. The collector then leaves reports in the store, and the locator weighs its oldest hits without a rest. No hit leaves a pool unweighed.

## Tests
`TestABacklogIsWeighedBeforeMoreIsTakenOrAnyIsDropped` and `TestReportsWaitInTheStoreWhileTheLocatorIsFull`.
In one run with 300 played hosts and 40 standing faults, the leader held 5.5 to 5.9 GB in the last 40 s of 190. That is too short to show that it levels off. The case with 120 was not run again.

## Cost
An overloaded leader skips nothing, so its lag grows for as long as the overload lasts: it was 139 s after 190 s. It named none of 15 new floor faults in that run.

## Left open
The overload itself was [cured in part](standing-faults-blinded-the-leader.md) later. By itself, a patch that samples by busy link and gives the search a budget named 0 of 3 floor faults beside 120 standing ones, with one false finding, so it was not taken.
In both runs the agents' traffic to the collector at least doubled after the first findings. The likely cause, which was not traced, is that hits without a finding pass for background, for which the plan orders more probes and follow-ups.
