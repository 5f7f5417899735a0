# A revoked host reported again once it had left the topology

**Found** by an independent test of the collectors: after `revoke` and a load without the host, all three nodes took its reports under `agent.pem`.

**Cause.** The check began by looking the name up in the topology, and let unknown names pass, since reports may be old.

**Fix.** The report's name is held against the revocations first, whatever the topology says.

**Test.** `TestARevocationAndAPauseOutlastAHostsName`.
