# A moved server's backlog was never taken

**Found** by an independent test of the operator's tools. A server moved with undelivered reports, and a new machine took its old host first. The reports got 422 for good.

**Cause.** Only a host's present holder could report for it.

**Fix.** A report is also taken if its run is the caller's and held that host, no time in it is after the present holder's run began, and neither that host nor the caller's present one is revoked. The bound keeps an ousted impostor from going on.

**Test.** `TestAnAgentThatHasLostItsHostDeliversOnlyWhatItSawBefore`. It first failed for another reason than the suspected bound: the [tag of renamings](lagging-node-old-name.md) made a new leader cache a directory without a topology for 250 ms.

**Cost.** The backlog still waits if a leader of 0.5.0 admitted the successor's present run.
