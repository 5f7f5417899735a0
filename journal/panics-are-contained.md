# A panic no longer ends a collector

**Problem.** [One `verify` ended two collectors of three](verify-ended-the-leader.md). The next leader gets the same requests and reads the same store, so a crash that a request can cause is not made harmless by having several collectors.
Only the store's transactions, the locator and the HTTP servers recovered. A handler's panic was logged at the debug level, and its caller saw a closed connection.

**What could end the process.** A list of every goroutine in the collector gave these, which work on requests or on agents' data: the tests of cables and of their address families, the answers to relayed and enrolling heartbeats, the three batchers, the decoding of reports, the senders of alerts, and a dozen duties of a leader, such as planning, discovery and retention.

**Decision.** All of them run under package `contain`. A request fails with a 500, a test is `untested`, and one heartbeat fails without the rest of its batch. A duty starts again after a pause of one second to a minute. The log has the stack, and `status` has a notice for an hour, since a duty that keeps failing must not pass for a working one.

**Not chosen.** A leader could give up its term, which also drops whatever state the panic left half changed. But a panic that stored data causes would then move the lead every few seconds, and stop findings for the sake of a lesser duty.

**Left as it was.** Raft's own goroutines still end the process, because a node whose log is in doubt must not go on. The planner's look-ahead is not covered either: it only walks a topology that has been checked. Running out of memory cannot be recovered from, so [pages are bounded](pages-bounded-by-memory.md).

**Tests.** `TestAPanicInADutyOrAHandlerIsANotice`, `TestABatchThatPanicsFailsAlone` and `TestATestThatPanicsLeavesItsCableUntested`.
`FuzzNoRequestMakesACollectorPanic` sends a collector made-up heartbeats, reports, queries, commands and damaged topologies, and fails at any stack in its log but the locator's. Its first version tried little, since nine reports in ten were refused for speaking for another host, so it now checks that they are taken.
24 further seeds of 1,500 requests gave no panic outside the locator. They made that fail 11 times, all in one place, where hits with counts near 2^63 overflow a sum.
`FuzzAnUploadThatIsTakenCanBeSavedAndListed` and `FuzzAFrameThatIsReadCanBeWrittenAgain` cover the decoders. They found nothing in 250,000 and 316,000 inputs, and nor did `FuzzUnmarshal` in 830,000.

**Cost:** one deferred call for each request.
