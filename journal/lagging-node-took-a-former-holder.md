# A lagging follower took a former holder's reports

**Found** by an independent test of the [fix for former holders](moved-agents-backlog.md). Version 0.5.0 has it too.

**How it showed.** One follower's syncs took 5 s. Two seconds after a host had passed to a new agent, that follower took a report from the old one. The healthy host got `interface_down`.
The report also retired the new agent's ids, so its next 12 reports were acknowledged and never saved.

**Cause.** A node checks uploads by its own copy of the claims, and caught up only before a refusal. The leader checked a batch's age only against revocations and renamings.

**Fix.** Takeovers are now part of the tag that the leader checks. New runs are too frequent for that, since each would fail the batches under way.
So a batch in which some run had no owner says how far its node had got, and the leader refuses it if that lacks a run which was saved over 0.3 s ago.

Catching up before every such upload was rejected on paper. Clients without a secret never own a run, and would get 503 from every slow follower.

**Test.** `TestAFollowerThatHasNotHeardOfANewAgentLetsNobodySpeakForIt`.

**Cost.** A takeover makes one batch at each follower get 503, which agents repeat. A new run's ids are unguarded at a lagging follower for 0.3 s more than at the leader.
