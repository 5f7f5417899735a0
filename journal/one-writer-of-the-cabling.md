# Two quick loads forgot the cabling

**Found** by independent tests. Harm from before two quick loads got no finding.

**Cause.** A load carried the cables' ages over to new names only if the locator had already saved those of the load before.

**Fix.** The load alone writes them, in its own entry of the log, and the locator gets them with the topology.

**Tests.** `TestTwoQuickLoadsDateOnlyTheCablesThatTheyChange`.

**Limit.** A renamed port still counts as a moved cable.
