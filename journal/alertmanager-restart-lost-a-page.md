# A restart of Alertmanager lost a page

**Found** by an independent test of alerts, on real processes. Alertmanager took the alert of a 2 s fault, was stopped 25 s into a `group_wait` of 30 s, and returned 45 s later. Nobody was paged.

**Cause.** The hold was counted from the first post, whatever happened next. Alertmanager forgets its alerts when it stops, and by its return only Resolved was due.

**Fix.** A hold counts once a repeat at its end has reached the same process that took the alert. `api/v2/status`, which each send already read, says when that process started. After a restart the hold begins again. Where reads are refused, a failed send stands for a restart, up to three times for one alert.

**Rejected.** Restarting the hold after every failed send misses a restart between two repeats, and never resolves an alert behind a proxy that fails now and then.

**A second page.** The repeat at the end of a hold would have made a known race likely: a member of a cluster that has just restarted gets the alert, and notifies after its peer's "resolved". So the repeat of a fault that is over goes to a restarted member only if no other member holds the alert.

**What went wrong on the way.** The first version sent an old alert to an Alertmanager that returned to the flags, although a webhook had dealt with it. An existing test caught that. Another existing test demanded the bug: its Alertmanager left half way through the hold, and had to get only Resolved. It now serves its hold first.

**Cost.** One more post and one more write of the ledger for each alert. An Alertmanager that had paged, and then crashes within the hold and loses its record of notifications, pages again.

**Test.** `TestABriefFaultPagesWheneverAlertmanagerRestarts`, `TestAnOutageWithoutARestartProlongsNoHold` and `TestARestartedMemberGetsAnEndedAlertOnlyIfNoOtherHoldsIt`.

An independent reading found the changed test in `hold_test.go` narrower than before. An Alertmanager that has paged, goes away within its hold and returns after the fault is over now gets that alert again. That is the price of losing no page.

**The second page stays open,** as `crashed-alertmanager`. Alertmanager's API does not say whether an alert was notified. One that crashed just before its page and one that crashed just after give the same replies, so any rule that spares the second loses the first's page.
The case that was taken out of `hold_test.go` is back as `TestAnAlertmanagerThatLeavesWithinItsHoldIsNotToldToFireWhatIsOver`. It and `TestAnAlertmanagerThatCrashesJustAfterAPageDoesNotPageAgain` are expected to fail.

An independent test of a half-upgraded group once saw a second page 14 s after `resolved`, just after a paused member woke. One more run on that seed had 35 pages due and none repeated. It is untraced.
