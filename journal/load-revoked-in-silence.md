# A load revoked a new host without saying so

**Found** by the project itself, which admitted it in its limits.

**Cause.** A new host on a revoked host's address may be the same machine, so it inherits the revocation. Only its agent's refusal showed that.

**Fix.** The reply to a load lists such hosts, and `topology load` prints them with the way to let them in. The revocation itself stays, since nothing tells a new machine from a renamed one.

**Test.** `TestALoadSaysWhichNewHostItRevokes`.

**Cost.** One optional field in the reply.

**Still open,** as `revoked-address`. A revoked machine that wipes its disk sends the same heartbeat as a new one, so admitting one admits both. `TestANewMachineOnARevokedHostsAddressIsAdmitted` is expected to fail.
