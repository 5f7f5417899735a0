# A revoked machine took a new name from its own address

**Found** in the project's known issues, as part of `shared-credentials`. Where no two peers could challenge it, a revoked machine with an empty data directory got any host that had never had an agent.

**Cause.** Without peers, only its old secret gave it away.

**Fix.** A caller with the shared file must also prove the claimed address if it calls from one that the topology gives to a revoked host. That covers fleets whose agents reach the collectors through the fabric. The test is `TestARevokedHostTakesNoNameFromItsOwnAddress`.

**What is left.** A machine that calls from a management address, or changes its address, sends exactly what the real host would. Suspecting the address from which the revoked host last called would shut out honest hosts behind the same NAT, which `TestARevokedHostCannotTakeANameThatHasHadNoAgent` forbids. So `shared-credentials` stays, and credentials for each host close it.

**A misleading refusal.** Paused hosts send no challenge, so a first agent waits while its neighbours are paused. It was told only to open its firewall. The refusal now names the pause too.
