# `between` was clean for the first seconds of a host's delay

**Found** by a batch of random scenarios: run 222 of seed 9516645 had two pairs called `clean` that a reported fault harmed. It had not been traced.

**Cause.** A replay on de3daac gave the same two answers. A host's uplink delayed packets by 1.5 s from 17.02 s on. Its only finding came from the round trips in heartbeats, and began at 20.03 s. `between` allowed for a delay outlasting its finding, but for only 0.5 s before it. The two spans ended at 17.70 s and 18.94 s.

**Fix.** Such a finding bears as `maybe` from 10 s before its start. That margin is reasoned, not measured: a round trip of up to about 4 s, and heartbeats that carry none meanwhile.

**Not fixed.** `between` is still clean over some faults that get no finding at all, as 304 of 1,020 pairs were in that batch. That is the known issue `unreported`.

**Test.** `TestAHostsDelayMayHaveBegunBeforeItsFinding`.
