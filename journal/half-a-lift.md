# A lift of silences was half done

**Found** by an independent record of clients' requests. A switch was silenced, renamed and silenced again. The leader was stopped during the lift, and one silence stayed. The answer could be 503, which means that nothing was done.

**Cause.** The store keeps a silence under the name that it was made for, and the lift made one change for each name.

**Fix and cost.** From store format 7 on, one change lifts them all. Before that, a failure after the first gets 500.

**Test.** `TestSilencesUnderSeveralNamesAreLiftedTogether`.
