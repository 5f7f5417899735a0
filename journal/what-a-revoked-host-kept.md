# A revoked host kept the probe key, and could take an unused name

**Found** in the project's own documents, which admitted both. Cures had been rejected on paper. Each objection turned out to fit only the bluntest cure.

## The probe key
The objection was that an unforced rotation waits for silent agents, of which the revoked host is one, and that a forced one cuts off others.

Each `revoke` now starts a rotation that excuses only the hosts that are shut out. If others are silent it waits, harmlessly, and `status` names them.
The revocation saves a mark, and the leader rotates whenever the keys are older than that. So `revoke` waits for no plan, and a failover in between loses nothing.

Test: `TestARevokedHostsProbeKeyIsReplaced`. **Cost:** every agent gets its orders three more times.

## Names that have had no agent (partly open)
The objections were that an intruder can change its secret and address, and that a new fleet has no peers for the [proof of an address](posing-as-a-dead-host.md).

The proof is now asked of every first agent with the shared file, but only while some host is revoked and two peers could challenge it. A caller with a revoked host's secret must always give it. Until then, reports for that name get 422.
Who could challenge is read from the saved claims. Going by the agents that the leader has heard would open the door after each election. A flag for the whole fleet would lock out a new network, which has no peers yet.

Tests: `TestARevokedHostCannotTakeANameThatHasHadNoAgent`, `TestBesideARevokedHostANewOneProvesItsAddress`.
**Cost:** while a host is revoked, a new one takes a few seconds longer to join. If its firewall blocks the proof, it needs its own credentials, or a `revoke` and a lift.

**What no fix can reach.** Without peers, a revoked machine with an empty folder sends exactly what the real host would, and agents need not call from their fabric address (`TestARevokedHostWithANewSecretCannotTakeANameWithoutPeers`).
So one of the two gets a wrong answer, and the docs promise that the real one gets in. An intruder can also take such a name before it is revoked. Only credentials for each host tell them apart.

## Authors' names, and `probe --listen`
All holders of `operator.pem` show the same certificate, so no request has anything by which to tell them apart. That needs credentials for each person, which is a new feature.
`probe` is documented to need no collector and no credentials, so a listener shares no secret with its caller. Asking for one needs a new flag, and breaks every documented use.

## A lift that freed no host
An independent test stopped the leader during `revoke --lift`. The revocation went, but the host stayed with its last agent, since that was a later commit. Both are now one: `TestALiftFreesItsHostInTheSameCommit`.
