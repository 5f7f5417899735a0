# Revoking a renamed host stopped its namesake

**Found** by a review of the fix for [swapped files](swapped-files.md), which caused it, with real agents. One load renamed `h00` to `h00.dc1` and added `h00.dc2`, whose file had just been issued.
`revoke h00.dc1` stopped both.

**Cause.** A file for `h00.dc2` also fits `h00`, and the revocation covered that former name. It spared only the namesakes that were in the topology before the renaming.

**Fix.** A revocation spares every namesake that the topology has when it is made, for each name that it covers. That includes their former names, since a file outlasts a change of domain: `revoke db1` had also stopped a `db1.dc3` that ran on its file for `db1.dc2`.

Sparing more would have let a revoked host keep a file that it had used under a full name, once another machine got that name. So the leader records such use, and the revocation covers that name's files up to the newest that the host has shown.

**Tests.** `TestRevokingARenamedHostSparesTheNamesakesOfItsFormerName`, `TestARevocationCoversAFileThatItsHostUsedBeforeANamesakeCame`.

**Cost.** One more note for each host whose certificate has a domain that its name lacks. Use under an older leader is not on record.

**Left as it is.** A namesake that joins after the `revoke` needs a file that was issued after it, and is told so. An earlier one may be the revoked host's.

**A regression**, found by an independent test with real agents. `h00` ran on its file for `h00.dc2`, a load gave it that name, and another machine joined as `h00`. Revoking that one stopped both, since the record of use goes by the name.
The record no longer counts if another machine went from the one name straight to the other before the revoked host had it (`TestARevocationSparesAFileThatTheFormerHolderOfItsNameTookAlong`). If it had a third name between them, either may have used the file, which stays covered.
