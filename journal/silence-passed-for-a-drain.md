# Silent agents passed for a drain

**Found** by an independent test of the clients. After a partition of 25 s, each link with a critical finding in the last week was tested unasked, and the result sent as `verified`.

**Cause.** A link counted as drained once its measured rate was 0 for 5 s. That rate comes from agents' tallies, so it is 0 without them too. Only pauses were excused.

**Fix.** While the plan counts on a host that does not report, a rate of 0 is no drain unless routes are known to avoid the cable.

**Not kept.** Asking for that knowledge always would miss a link whose two switches are both drained, as no trace then comes near it. A missed test is worse than a spare one.

**Test.** `TestSilentAgentsAreNoDrain`. **Cost:** a drain that begins within 30 s of a host's silence is noticed that much later.
