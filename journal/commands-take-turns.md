# A failed `resume` undid a later `pause`

**Found** by an independent test of the collectors. A `resume` went to a follower just as that was cut off, and failed. A `pause` then succeeded. When the link returned, the kernel delivered
what the closed socket still held, and the fleet probed again. Every command that a follower relays had this shape. A leader that woke from a hang also answered, from its own state, commands that changed nothing there.

**Options.**

| | |
|---|---|
| A deadline in each command | Needs clocks, and a failure could not be reported before the deadline |
| The command names the revision that it follows | Two operators at once refuse each other |
| Reset the socket on giving up | Does nothing for bytes that a hung node has already buffered |
| **Take a turn, then ask for the body** | Built |

**Fix.** Commands are sent with `Expect: 100-continue`, by the client and by a relaying node. The leader gives a command its turn when the head arrives, and only then asks for the body.
A body therefore shows that the caller was still waiting when it had its turn, so whatever the caller does next has a later one. Commands on one route run in turn.
One whose body is over a second late is overtaken, and gets 503. Before each, the leader confirms that it leads. No clock and no stored format is involved, and old collectors understand it, as it is plain HTTP.

A caller that sends head and body at once, as `curl` does, is covered from the first node on, and a node that has just been held up refuses it. Its own closed socket can still deliver late.

A review of the change found two gaps. A follower read a silence's body before the leader had asked, to rewrite it for 0.1.0; it now does so only until all are upgraded.
And older collectors change members and keys without reading a body. So until then a follower cannot say that nothing was done, and the client gives a change of members to one node only.

**Wrong guess.** I meant to refuse at once any command that a later one had passed. Parallel scripts would then have seen 503 for no fault at all, hence the second of patience.

**Tests.** `TestACommandThatWasHeldUpUndoesNoLaterOne`, `TestALeaderThatMayHaveBeenReplacedAnswersNoCommand`, and package `turns`.

**Cost.** A command takes one more round trip to the leader, and one among the nodes. Commands on one route no longer share a commit.
