# A reboot with a slow clock made a crash into a black hole

**Found by** an independent test of the agent. A host came up 30 s slow and cut off, while a peer was down for 12 s. The path between them paged.

**Cause.** After a reboot the agent places itself on the timeline by its wall clock. Its unanswered visits were thus dated to a time at which the peer had been listening, and nothing said that the dates were a guess.

**Fix.** Such reports are marked. They wait for the first reply to a heartbeat, and are then moved by the difference, which their monotonic stamps give. Heartbeats carry nothing timed until then. If the host reboots again first, the mark stays, and the locator compares nothing of that report with other hosts.

**Test.** `TestEvidenceFromAfterARebootWithASlowClockGetsItsTrueTime`, `TestAnUnansweredVisitIsLostOnlyIfThePeerCouldHaveReadIt`.

**Cost.** After a reboot, delivery waits for one heartbeat. A report that is sent twice may differ by the timeline's error, and the first copy counts.

**Wrong turns.** Leaving visits and tallies out of such reports was simpler, but would have hidden a dead link of a host that reboots behind it.
