# One refused report blocked all later ones

**Found** by an independent test of the operator's tools. A revoked machine came back under a new name, with one report from its old life. It showed as `probing`, and delivered nothing ever again.

**Cause.** 403 meant both "this agent is revoked" and "this report is under a revoked name". The agent waits after 403, and so it waited for ever.

**Fix.** A caller that holds some host in good standing gets 422 for such a report, which agents of every release set aside.
Letting the agent set aside after 403 was rejected on paper: a host that is revoked for a minute would scatter its whole backlog into single files.

Reading the same path showed four more ways in which a refusal did harm:

| Harm | Now |
|---|---|
| A report that was set aside counted as undelivered, so the locator never trusted that host's tallies again | A heartbeat says how many are set aside. `status` still shows them |
| With a full disk the report went to the back of the sealed ones, which never emptied, so held reports never left | It stays in the log, out of the line |
| A report that was refused for a moment waited 10 minutes | The pause grows from 1 s, and starts again when the agent is let back in |
| After a restore, an agent set sound reports aside while it waited for its host | They stay in line for up to a minute after its heartbeats are first refused |

The last showed only on real agents. Offering the reports again at once was tried first. It saved them, but one by one and with an error logged for each.

**Tests.** `TestAReportUnderARevokedNameHoldsUpOnlyARevokedAgent`, and those in `internal/agent/uplink/refused_test.go`.

**Cost.** One optional field in the heartbeat. A report that can never be taken holds up others for a second after a start.
