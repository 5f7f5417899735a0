# A restore labelled healthy hosts `clock_drift`

**Found by** an independent test of the operator's tools. On busy cores, 1 to 6 of 8 hosts with one true clock got the warning about 10 s after a restore.

**Cause.** A restored group takes its timeline afresh, a few milliseconds off. Agents dropped their earlier exchanges only when the leader's address changed, so the step fitted as a steady gain.

**Fix.** They also drop them when a heartbeat fails, or has to look for a leader for over 100 ms.

**Test.** `TestDriftIsNotMeasuredAcrossAnOutage`.

**Cost.** Drift is first measured only after 4 s of unbroken contact. A restore that falls wholly between two heartbeats, which are up to 10 s apart in a large fleet, is still not noticed.
