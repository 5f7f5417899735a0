# An old clean test replaced a newer failed one

**Found** by an independent test with real agents. A batch found its first cable clean, and waited to test two others again. Meanwhile the first began to lose 5% and failed another operator's test. The batch then saved its `clean`, and the failure left the overview.

**Cause.** A result was dated when it was saved. By the same mistake, a clean result that had waited for a slower cable of its request counted as later than harm which had come meanwhile.

**Fix.** A result is dated when its own cable's test ends. One that a later test of the cable has overtaken joins only the cable's history, which is read in the order of dates. An `untested` result overtakes no settled one, and nor does a date in the future, which only a wrong clock gives.

**Not chosen.** The store could sort a finding's tests as it applies them. Members of the last release would apply that differently, so it needs a new format.

**Also fixed.** A test that had waited in the queue across a load ran with the old topology and the old pauses. It now gets a 503, and the command asks again.

**Tests.** `TestAnOlderTestNeverReplacesANewer` and `TestATestIsDatedWhenItEndsAndNeedsTheTopologyInUse`. **Cost:** one more read for each result.
