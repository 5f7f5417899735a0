# A webhook that was newer than the backup was not told of a restore

**Found** by an independent test of alerts, on real processes. The token in a URL was changed after a backup. After the restore, that webhook got neither `resolved` nor `restored`.

**Cause.** The restored store had no ledger for it, and a new ledger took any restore for old news.

**Fix.** A new webhook is told unless a receiver that was in use before it has dealt with that restore. If there was none, it is told of a restore of the last 24 hours.

**Test.** `TestAWebhookThatIsNewerThanTheBackupHearsOfTheRestore`.
