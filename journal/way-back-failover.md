# A new leader gave the first dead direction of a cable a second finding

**Found** by an independent test on Linux routers. It is new with [one finding for both directions](way-back-dies-too.md).

**How it showed.** A cable died one way, and 8 s later the other. Its one finding was acknowledged. The collector restarted 11 s later, and saved a second, closed finding for the first direction, which paged.

**Cause.** A new leader weighs the last reports again. Those from before the way back died give a verdict on the link, and its inquiry does not go back that far.
An outage's finding gives up the hits that a verdict keeps, so the cable's finding lost its first seconds. It then no longer reached back to the verdict, which got a finding of its own.
The first guess, that the restored finding had forgotten which direction died first, was wrong.

**Fix.** A cable's finding keeps its hits from a verdict on the direction that died first, and so accounts for that verdict. The first case then gave one page, at the default rate and at `--max-mbit 10`.

**Test.** `TestACableThatDiedOneWayFirstKeepsItsOneFindingThroughAFailover`.

**Cost.** None is known.
