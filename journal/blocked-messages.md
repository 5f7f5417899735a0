# A firewall on the port for messages blinded a host in silence

**Found by** an independent test of the agent. The host's link lost 1%, and there was no finding.

**Cause.** Its questions never left, so no sender vouched. Only a missing route was noticed among the errors of such sends.

**Fix.** Any other failure is reported as `send_drops`, with the port, and that moment is left out of what the host claims to have heard.

**Test.** `TestAHostThatCannotSendMessagesSaysSo`.

**Cost.** A full qdisc that refuses only messages now labels its host too.
