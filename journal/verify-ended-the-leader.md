# One `verify` ended the leader

**Found** by an independent test of the on-call tools. An agent stopped during a long test, and the leader died. The command asked the next leader, which died too.

**Cause.** A long test adds up its rounds. Each round cleared every five-tuple's trace from after the burst, and a five-tuple whose sender missed the round got no new one. The sum then gave it its earlier counts, and the judge read the route of a trace that had none. The test ran in a goroutine of its own, where a panic ends the process.

**Fix.** A five-tuple's later trace always has a route, which is the untraced one until an answer comes. A sum keeps the trace of the last round that it counted. With only the first change, a late sender's clean probes would have been left out and its lossy ones kept, which counts against a healthy link. [Panics are also contained](panics-are-contained.md).

**The same mistake elsewhere.** A round that could not be sent at all left the sums on the five-tuples, and they were added again. That was only read, and a round now clears them first.
Playing agents that answer nonsense showed counts near 2^63 that overflowed the sums ("-52,582 of -1 lost"). A result with a count over 2^31 now fits no task. The gentle burst, whose length was divided by a count, takes 45 s at most.

**Tests.** `FuzzAgentsThatStopGiveNoWrongResult` stops a share of the agents at any step, for a while or for good. Without the fix its 16th seed panics. `FuzzNonsenseFromAgentsGivesAResultThatCanBeSaved` garbles counts and traces. Each has 150 seeds that always run, and passed about 1,500 more. **Cost:** none.
