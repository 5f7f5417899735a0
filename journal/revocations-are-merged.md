# An agent's copy of the revocations replaced the list

**Found by** an independent test with real agents. A server that moved from another group of collectors with the same credentials replaced this group's revocations with that group's. And after a restore, one `revoke` before the agents were back hid all the other lost revocations.

**Cause.** [A copy](revocations-outlive-a-restore.md) was the whole list with one revision, and the higher revision won. A revocation could thus end because a copy lacked it.

**Fix.** The list now dates an operator's last decision for each machine or file, lifts included, and copies are merged subject by subject. A revocation ends only by a later lift of its own subject. Where both sides revoke a machine, the result covers the certificates of both.

| Question | Answer |
|---|---|
| Whose copies count? | A restore notes the name of the group that the data first came from, and each copy bears that name. A group that was never restored takes no copy at all |
| What if two groups run from one backup? | A decision that is dated while this group was running is another group's |
| What if the restored group's clock is behind? | Its own decisions beat any copy's, and are dated anew so that they also win after the next restore |
| What about a list over 64 KiB? | It goes to agents in parts, since parts can be merged |
| What about older releases? | A list without a revision is handed out too. A copy of 0.7.0 names no group and no lift, so it only adds, and only if it is from the time that the restore lost |

A plain union was rejected before, because old copies would bring back lifted hosts. Dated lifts remove that objection. Lifts that name the revocation which they end would need no clocks, but a host that is revoked and lifted after a restore would then come back with the lost revocation.

**Tests.** `TestAServerFromAnotherGroupChangesNoRevocation`, `TestWhatAnOperatorDecidesAfterARestoreIsMergedWithWhatWasLost`, `TestALongListOfRevocationsOutlivesARestore`, `TestRevocationsOfOlderReleasesOutliveARestore`, and `TestMergedCopiesGiveEachHostsLastDecision`, which merges 300 random histories in random order.

**Cost.** The latest 10,000 lifts are kept. In a restored group, an agent with another revision sends its copy once to each leader.

**What is left.** A revoked host is admitted from a restore until the first agent with a copy calls. Nothing that the group has can tell it that a copy exists, so the only cure is to admit nobody until an operator says so, and a restored group would then watch nothing.
Copies cannot be opened with a new `collector.pem`. The group's name could be the key, since a backup holds it. But then a stolen collector's disk could forge lifts even after the credentials were replaced, which is the very reason to replace them.
