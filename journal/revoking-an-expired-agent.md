# `revoke` did not stop an agent whose certificate had expired

**Found** by an independent test of the operator's tools: 17,028 packets in 4 s, well after `revoke` had returned.

**Cause.** Expiry was checked first. It gives 401, on which an agent goes on probing by design, so the 403 that stops it was never reached.

**Fix.** Revocations come first. Taking such a host out of the topology had the same gap, and now stops it too.

**Test.** `TestAnAgentWhoseCertificateHasExpiredCanStillBeStopped`.

**Left.** It gets no orders, so a `pause` lists it as silent.
