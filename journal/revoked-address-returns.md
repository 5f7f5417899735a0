# A revoked host came back under a new name, two loads later

**Found** by an independent test of the operator's tools. A host on `agent.pem` was revoked, and taken out of the topology. A later load listed its address under a new name.
Its agent, which had never stopped, got the new key and probed again, in 2 of 2 runs. With both edits in one load it stayed out.

**Cause.** A revocation followed [renamings](renamed-hosts.md), and those are worked out between one topology and the next. After the first load nothing knew the address.

**Fix.** A revocation keeps the addresses that its host loses, as `vacated`. A new name that takes one over is revoked in that load's log entry, and the address passes to it. So lifting that revocation is final.
This replaces the rule for renamings, and also covers a revoked host that stays in the file under another address.

**Test.** `TestARevocationFollowsItsAddressIntoALaterLoad`.

**Cost.** A new machine on `agent.pem` that gets a revoked host's address, however much later, needs `revoke --lift`, or a file of its own that is newer than the revocation. A name that the topology already had takes the address unrevoked, unless it is [the same machine](renamed-while-cut-off.md). Addresses that were lost before the upgrade are not known.
