# The drain hook gave up on a link that flapped

**Found** by an independent test of alerts, on real processes. The drain command failed, the finding closed, and the loss returned for good 15 s later. Nothing was drained.

**Cause.** The hook accepted the event of a closed finding and forgot it. A finding that opens again before its alert resolves sends no event.

**Fix.** The hook marks such a finding with a hidden file in its state folder, and looks at it every 2 s until it has decided or the alert resolves.

**Rejected.** Answering 503 while the finding is closed would hold up its `resolved`, and show a failing receiver after every brief fault. An event for each reopening would change what every webhook hears.

**Test.** `TestDrainHookDrainsALinkThatFailsAgainBeforeItsAlertResolves`.
