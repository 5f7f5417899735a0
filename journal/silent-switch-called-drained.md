# `between` said that no probes crossed a switch that had only stopped answering traces

**Found** by the project's own tests, and listed among the limits.

**Cause.** A link that traces miss for long enough counts as avoided. That takes less evidence than it does to show that a silent switch still forwards, so a drain was reported meanwhile.

**Fix.** Weaker evidence now withholds the claim, and vouches for nothing. If silence accounts for over half of a switch's missing answers, and no five-tuple has moved off it, the gap's reason is `no_trace`. The outcome is `unknown` as before, and no finding goes by the change.

| 100 seeds each, with a spine that falls silent | 2 spines | 4 | 8 |
|---|---|---|---|
| Some link called unused, before | 81 | 10 | 9 |
| First attempt | 14 | 9 | 7 |
| Now | 0 | 0 | 0 |

These are the seeds that the fix was developed on, in a model of the surveys. A real drain was called unused on all of them.

**The first attempt** also took a link's loss of weight for a sign of a drain. But the missing answers bring that about themselves.

**Cost.** A drain whose siblings run out of answers can read `no_trace` too.

**Test.** `TestASwitchThatStopsAnsweringIsNotCalledDrained` and `TestALinkOfASwitchThatStopsAnsweringIsNotSaidToLackProbes`.

**Still open,** as `silent-switch`: a healthy pair is `unknown` meanwhile. Calling it watched sooner would mean vouching on evidence that a drain also gives when its siblings run out of answers, so that was not tried. `TestTheLinksOfASwitchThatStopsAnsweringStayWatched` is expected to fail.
