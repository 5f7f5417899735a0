# A lift freed another machine's file

**Found** by an independent test of the operator's tools. Revoking and lifting the heir of a revoked name revived the departed machine's file.

**Cause.** The second revocation replaced the first, since both were filed under the name.

**Fix.** The departed machine's waits behind the new one, as it does after a load.

**Tests.** `TestLiftingTheHeirsRevocationLeavesThatOfTheNamesFormerHolder`.

**Cost.** Lifting both takes two commands.
