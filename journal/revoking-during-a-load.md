# A revocation missed a host that was just being renamed

**Found** by a review with real programs. A `revoke HOST` that arrived while a load was being saved succeeded under the old name, and the machine went on under its new one.

**Cause.** The name was checked before the revocation waited for the load.

**Fix.** If the topology has changed in between, the answer is 503, and the next try goes by the new one.

**Test.** `TestARevocationThatALoadHasOvertakenIsRefused`.

**Cost.** One more try.
