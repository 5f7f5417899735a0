# An undrained link was not tested

Found by an independent test of the clients, on Linux routers.

A link that is drained within a week of a critical finding is to be tested when it returns. It was not if an engineer had run `verify` before the drain, as the manual advises, or if the leader changed in the meantime.
Any clean test since the harm cancelled the one that was owed, and only the leader's memory knew of the drain.

The time at which a drain was seen is now saved, and only a later test counts. The cost is one small write for each drain, and a test after every drain in that week, not just the first.

`TestADrainIsTestedAfterAnEarlierTestAndAFailover` shows it.
