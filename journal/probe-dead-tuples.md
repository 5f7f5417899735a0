# `probe` listed dead five-tuples as clean

**Found** by an independent test of the agents. With one of two spines dead from the start, all four clean rows led through it.

**Cause.** A five-tuple without a reported loss was taken for clean. The first losses were never reported, because they might have come before the receiver listened. They were counted as dropped by a host.

**Fix.** The receiver names the five-tuples whose windows it saw arrive whole, and only those can be clean. It also knows that nothing was sent before it listened, so the first losses count as losses.

**Rejected.** Waiting 2 s longer before the first probe slows every run, and leaves the same wrong rows after any trouble in a host.

**Cost.** Towards a listener of 0.5.0, no clean five-tuples are listed.

**Test.** `TestAFiveTupleThatIsDeadFromTheStartIsNotClean` and `TestAFiveTupleThatMissesATurnIsNotComplete`.
