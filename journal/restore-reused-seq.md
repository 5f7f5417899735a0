# A restore reused reports' numbers

**Found** in the project's own documents. After a restore, a script that followed reports by `seq` missed those that got numbers which it had seen.

**Cause.** `seq` went on from the backup's.

**Fix.** It now goes on from the timeline's count of microseconds. Reports come less often than that, so it is above all that any lost group gave out, whichever backup is restored and however often.
A restored group's first leader waits up to 2 s for the newest format, so this also holds for a backup of 0.5.0.

**A wrong guess.** We had thought that this needs a new format of checkpoints, which keep 42 bits of a `seq`. But keys were compared by size in only one place, and there the finding's own `through` supplies the high bits.

**Tests.** `TestAReaderOfReportsMissesNoneAfterARestore`, `TestHitsAreKnownAgainHoweverHighTheirReportsNumbers`.

**Cost.** After a restore a `seq` has 16 digits, which JavaScript still holds exactly. A failover in the first minutes after one reads fewer of the backup's reports again.
