# A standing warning paged for reordering, or for congestion

**Found by** an independent test of the fixes to the fabric's findings. Version 0.5.0 has it too.

**How it showed.** A link with a warning of 0.005% turned critical when it reordered probes, when it was congested, or when the link before it was.

**Cause.** A new finding pages only once reports bear out its warnings, and if no queue explains them. A standing one passed both tests by its trickle, and then took any rise at its word.
There were three ways in: the test for a surge, the next verdict's rate, and a test's rate.

**Fix** (`finding/rise.go`). A surge counts only reported losses that no queue accounts for. A verdict raises the rate only if half of its harm is of that sort. A test's rate waits until two thirds of its warnings are final.
A trickle also no longer keeps hits that are unlike its own from a list that has its link.
All three scenarios failed in the virtual lab before the fix, and pass with it.

**Tests:** `TestAStandingWarningPagesOnlyForSilentLoss`, `TestATestOfAStandingWarningPagesOnceItsWarningsAreFinal`, `TestATrickleLeavesHeavierLossToAListThatHasItsLink`.

**Cost.** A real rise pages about 2 s later, which is when a new fault would.

**Failed attempt.** Closing the first two ways cured congestion, but reordering still paged through the test.

**A bug that the fix brought.** The wait for a neighbour now ends 2 s later, when a weighing may see only the end of the surge. That showed no neighbour, and the healthy link paged alone in seed 1 of
`TestAStandingWarningDoesNotTakeItsNeighboursFault`, which had been run with one seed only. A surge now keeps the neighbours that any weighing of it has shown.
