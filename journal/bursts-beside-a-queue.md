# Silent bursts on a congested port did not page (open)

**Found** by CI, in one real run of `ports/queue-or-fault` out of about nine. A host's link was congested, and for 6 s also lost 20% in bursts of 5 ms. Its one finding stayed `congestion`. Version 0.3.0 [had seen the same](late-is-not-lost.md#still-open), and the code that tells the two apart has not changed since.

**Cause.** Not found. Both lose probes scattered through a train, so only the wait of the survivors tells them apart. A guess: on a busy machine the hosts' own delays hide which trains met an empty queue.

**Not fixed.** It did not show in 16 virtual timings, where hosts add no such delay, and a real run keeps no reports to replay. No change was tried. Keep the reports of a failing real run first, and look at the marks that `finding/congestion.go` gives their hits.

**Test.** `TestScenarios/ports/queue-or-fault` is expected to fail so, now and then.
