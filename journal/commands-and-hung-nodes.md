# A command waited two minutes for a node that hung

**Found** by the project itself: [client-failover](client-failover.md) left it as it was. A write went to one node, and if that hung, so did `pause`.

**Cause.** The client could not know whether the node had the request, so it could ask no other.

**Fix.** A command's body now leaves only for the first node that asks for it: see [commands-take-turns](commands-take-turns.md). A node that hangs before that is passed over like any other, and has nothing to carry out when it wakes.
One that hangs afterwards is noticed by a second request that gets no answer for 5 s, which a node that is only slow does answer. An idempotent command is then repeated elsewhere. That is safe because the first cannot take effect after the second.

With real collectors and the leader stopped, `pause` and `resume` took 0.7 s. With it stopped 0.5 s into a `revoke`, that took 2.3, 7.0 and 7.0 s.

**Left.** `ack`, `verify`, `members`, `revoke --lift` and `topology load` end after those 6 s with "may or may not". A load is idempotent, and was repeated at first. But a file that ended one leader would then end the next two.
An id for each command, saved with its answer, would cover the others, at the price of a new table.

**Tests.** `TestAWritePassesOverANodeThatHangsAndNeverReachesIt`, `TestANodeThatHangsWithAWriteIsLeftAndOnlyAnIdempotentOneIsRepeated`.
The stand-in for a dead node in `TestWritesReachOneNode` now takes the body before it dies, or the write would rightly move on.
