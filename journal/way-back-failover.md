# A new leader gave the first dead direction of a cable a second finding (open)

**Found** by an independent test on Linux routers. It is new with [one finding for both directions](way-back-dies-too.md).

**How it showed.** A cable died one way, and 8 s later the other. Its one finding was acknowledged. The collector restarted 11 s later, and saved a second, closed finding for the first direction, which paged.

**Likely cause.** A new leader weighs the last reports again. Those from before the way back died give a verdict on the link, and the restored finding names the cable, without which direction died first.

**Fix.** None has been tried.

**Test.** `TestACableThatDiedOneWayFirstKeepsItsOneFindingThroughAFailover` is expected to fail. There the second finding is a `warning`.
