# A firewall on the port for messages blinded a host in silence

**Found by** an independent test of the agent. The host's link lost 1%, and there was no finding.

**Cause.** Its questions never left, so no sender vouched. Only a missing route was noticed among the errors of such sends.

**Fix.** Any other failure is reported as `send_drops`, with the port, and that moment is left out of what the host claims to have heard.

**Test.** `TestAHostThatCannotSendMessagesSaysSo`.

**Cost.** A full qdisc that refuses only messages now labels its host too.

**A review of the fix** pointed out that a switch which filters only that port gives the host no error. Its losses then end as unknown, and that time is not claimed as heard, but there was no finding: see [filtered-messages](filtered-messages.md).
