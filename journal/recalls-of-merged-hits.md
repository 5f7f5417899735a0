# Probes that came late stayed lost

**Found by** an independent test of the agent. A link held 2% of its packets for 5 s. Agents took back all 6,220 losses, and a critical finding stood with 201.

**Cause.** A recall names a five-tuple, and a merged hit keeps only its first train's. A warning about that first train also took over the merged count without the trains. And of trains that left together on one five-tuple, only the nearest was looked at.

**Fix.** What a recall cannot take from its own hits, it takes from the merged ones of its receiver, sender and time, the most specific first. The spool does the same. A merged hit replaces its warning.

**Test.** `TestAMergedHitThatFollowsAWarningIsTakenBackWhole`, and `TestCountsAreConservedFromTheLedgerToTheFinding`, which sends seeded losses, flips and recalls through the spool.

**Cost.** The locator keeps a list of merged hits for each receiver.

**Wrong turns.** The first fix had only the merged hits, and passed the property test, which has no warnings. The real agents still left 109 losses standing.
