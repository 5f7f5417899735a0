# A new leader's test named a healthy link (open)

**Found** by CI, in a real run of `main-job`, once. The leader was killed at 16.0 s, with several floor faults on. At 19.5 s a test named a healthy uplink as `harm`. It became a critical `loss` with 13 hits, and stayed. Its sibling, and the link before both, had floor faults that began under a second earlier.

**Cause.** Not found. Look first at two changes that let a new leader name a link sooner: it [inherits whether traces follow probes](load-forgot-the-traces.md), and its veto counts surveys by traffic. Neither has been shown to be at fault.

**Not fixed, and not tried.**

**Test.** `TestScenarios/main-job` is expected to fail so, now and then.
