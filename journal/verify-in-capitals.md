# A test did not join a finding whose link had changed its letter case

**Found** by an independent test of the operator's tools. After the same topology was loaded in capitals, `verify FINDING` left no result in that finding.

**Cause.** A saved finding keeps its spelling, and links were compared exactly.

**Fix.** Tests and findings are matched in any letter case. **Cost:** none.

**Test.** `TestATestJoinsAFindingWhoseLinkIsNowSpeltInCapitals`.
