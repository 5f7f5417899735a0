# The heir of a name retired another host's ids

**Found** by an independent test of the collectors. After two hosts swapped names, one could replace all ids of the other's run. Later reports were acknowledged and dropped as repeats.

**Cause.** A run's owner was a secret and a name, and the name was enough.

**Fix.** A second note gives the run's host by its stable id. For older runs the name counts only if it never changed hands. The first note could not grow, since 0.5.0 reads all its tail as the name.

**Tests.** `TestTheHeirOfANameCannotUseUpTheIDsOfItsFormerHolder`.

**Cost.** One small note for each run.
