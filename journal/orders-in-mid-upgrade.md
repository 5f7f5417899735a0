# An older leader dropped a pause, or ignored a revocation

**Found** by independent tests of the operator's tools. With two nodes of three upgraded, `pause` succeeded, a node of 0.1.0 led for a while, and the pause was gone. With 0.2.0, a revoked host on `agent.pem` was let back in.

**Cause.** Neither command looked at the store's format, which says what the oldest member knows. 0.1.0 writes the settings back without the fields that it lacks, and 0.2.0 does not tie `agent.pem` to a name.

**Fix.** Both are refused with 409 until every member can keep to them, as a port's silence already was. Saving the pause where 0.1.0 cannot drop it would not do: that leader would still set the fleet probing.
`resume` and `--lift` always work, and with 0.2.0 so do `--file` and `--shared`.

**While 0.2.0 itself leads** nothing refused, as a later test showed, and `revoke HOST` said that the host was shut out. A new follower could refuse, but the command may reach the leader directly.
So the command now tells from the reply that such a leader took it, and fails. A caller of the API has to look for `backdated` itself.

**Test.** `TestNoOrderIsTakenThatAnOlderMemberWouldNotKeep`, `TestARevocationThatAnOlderLeaderTookIsAnError`.

**Cost.** For the minutes of such an upgrade, those commands are not available.
