# A renamed host was `silent` under its old name

**Found** by an independent test of the operator's tools. 3 of 10 loads that only changed six hosts' domain opened `silent` for a healthy one, until the next load. A change of letter case always did, if the host had recent reports.

**Cause.** Only reports and saved findings told the locator that a name had ended. A heartbeat that was waiting under the old name made it expect more. And the topology folds case, where hosts' health does not.

**Fix.** Every way in which the locator hears of a host passes one check, of the exact spelling.

**Test.** `TestANameThatALoadHasEndedIsNotMissed`.

**Cost.** None.
