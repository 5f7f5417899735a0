# A moved server's backlog was never taken

**Found** by an independent test of the operator's tools. A server moved with undelivered reports, and a new machine took its old host first. The reports got 422 for good.

**Cause.** Only a host's present holder could report for it.

**Fix.** A report is also taken if the caller's secret was the last to hold that host before, no time in it is after the takeover, and neither that host nor the caller's present one is revoked. The bound keeps an ousted impostor from going on.

**Test.** `TestAnAgentThatHasLostItsHostDeliversOnlyWhatItSawBefore`. It first failed for another reason than the suspected bound: the [tag of renamings](lagging-node-old-name.md) made a new leader cache a directory without a topology for 250 ms.

The first version went by runs, and an independent test broke it three ways. Each restart of the successor gave the former holder more time. A run that began while cut off had no owner, and was refused. And such a report could retire the successor's ids. The claim now records who lost the host and when, and a former holder touches no other's ids: `TestAFormerHolderHasItsOwnTimeAndIDsAndNoOthers`.

A review and a further test with real agents found four plain cases that were still refused. All came from recording one loss, and only when another secret took the host.

| Case | Fix |
|---|---|
| The successor was reimaged | A claim lists its last eight former holders |
| The old host was freed by `revoke` and `revoke --lift` | A lift keeps that list, and adds the holder to it |
| The successor came from the same image, and so had the same secret | A run that does not continue the holder's ends its time too |
| Hosts have their own credentials, and nothing has taken the old one | An agent that takes a host loses those that it has stopped running as |

Simply taking any report with the holder's secret would have cured the last two. But then each host of one image could speak for all the others, despite credentials of its own.
The test is `TestAMovedServerDeliversItsBacklogWhateverBecameOfItsHost`.

**Cost.** The backlog stays refused if a leader of 0.5.0 saved the successor's claim, while the old host has a revocation, or after eight more changes of hands.
