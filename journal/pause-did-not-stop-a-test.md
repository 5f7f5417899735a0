# A pause did not stop a running test

**Found** by an independent test of the clients. Under a low `--max-mbit`, `verify` sends for up to 45 s. A host that was paused meanwhile was sent 12 to 14 MB more, after the command had confirmed.

**Cause.** Only the rotation left out absent peers. A test's trains were stopped by the sender's own pause alone.

**Fix.** No train of a test goes to an absent peer. Its traces still do: an unsent trace would read as a dead path, and they are few.

**Test.** `TestARunningTestSendsNothingToAHostThatIsPaused`. **Cost:** such a test can end `untested`.
