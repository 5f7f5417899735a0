# An Alertmanager that dropsight may not read can lose or repeat a page (open)

**Found** by reasoning, while [receivers that come and go](receivers-come-and-go.md) were fixed.

**Cause.** Alertmanager answers 200 with an empty body whether it keeps an alert, drops it over a limit, or has restarted since the last post. Only a read tells these apart.

**What was fixed.** Where reads are allowed, [a restart is noticed](alertmanager-restart-lost-a-page.md), and a restarted member no longer pages twice. Where they are refused, that holds only if a post fails meanwhile.

**What is left.** Without reads, an alert that is dropped for all of its hold pages nobody, and a member that restarts between two repeats gets the next one. The two ask for opposite things on the same evidence: more repeats after a fault's end, and none. The repeats stay, since a lost page is worse.

**Test.** `TestAnAlertThatIsDroppedUnseenPages` and `TestAMemberThatRestartsUnseenGetsNoEndedAlert` are expected to fail.
