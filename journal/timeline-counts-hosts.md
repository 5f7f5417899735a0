# The timeline counted addresses, before any check

**Found** by an independent test of the collectors. A revoked host with two addresses moved the timeline by 300 days. Behind NAT a pause was missed, and an agent that was ahead was refused for good. A pause was also missed when nodes woke one by one.

**Cause.** Readings were keyed by source address, so agents behind one address ended each other's votes and waits. By reading, the 5 s wait also ran out while there was no leader.

**Fix.** `Timeline.Consider` is the only way in. A reading counts as that of the host whose saved claim the caller holds, if no revocation covers it. Waits start anew with each leader. A rebooted node cannot read its store before an election, so it keeps readings and checks them when it leads.

**Tests.** `TestOnlyAdmittedHostsMoveTheTimelineThoughAllShareAnAddress`, `TestTimeWithoutALeaderUsesUpNoAgentsWait`, `TestAReadingCountsOnceItsCallerIsKnownToBeAdmitted`.

**Cost.** While an agent is ahead, a node scans the claims, within 5% of a core. Relayed answers carry a host id.

**Wrong guess.** A secret was taken to name one agent. An independent test showed that hosts from one image share theirs, so such a fleet was one voter. The source address or the certificate now picks among them: `TestHostsFromOneImageAreAdmittedEachAsItself`. Such hosts behind one NAT, on the shared file, are still one voter.
