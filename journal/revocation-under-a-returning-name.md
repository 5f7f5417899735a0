# A revocation was lost when a host got an earlier name back

**Found** by an independent test of the operator's tools. `a` was revoked and reissued, renamed `a.dc1`, and revoked again. A load that undid the renaming let its second file upload.

**Cause.** A revocation did not follow a host to a name that already had one, however old.

**Fix.** Of two revocations that meet under one name, the later stands.

**Test.** `TestARevocationOutlastsTheReturnOfANameThatWasRevokedBefore`.

**Cost.** None.
