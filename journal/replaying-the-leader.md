# Replaying the leader's inputs

About one real random run in 50 names a wrong place, and no real run repeats, so such a failure left only its story.

The locator reads no clock, so its calls are enough to repeat it, with one exception: it asks whether a step has taken
too long. A tape therefore also numbers the questions that were answered with yes. It holds the findings of each step
too, so that a replay can say where it first differs.

An earlier prototype recorded only virtual runs, never yielded, and rebuilt a new leader's findings from its own. It
only approximated a run. Replaying the saved reports would lack the heartbeats, with their tallies and test results.

Tapes are written to the lab's memory and copied out only on failure, so no disk can hold up the leader.
The cost of encoding to a busy leader has not been measured.
