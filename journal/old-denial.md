# Eight seconds of 404 stopped handovers for an hour

**Found** by an independent test of alerts, on real processes. A webhook answered 404 to every node for 8 s. Later the leader lost its route to it, kept the lead, and held a page.

**Cause.** A node forgot a refusal only when it delivered an event itself, which a follower never does.

**Fix.** The ledger saves when the receiver's present outage began. The leader passes its length with the question of what a peer reaches, and the peer ignores older refusals. A peer of 0.5.0 ignores the parameter.

**Rejected.** The first idea was to ignore refusals from before the last delivery. One event that a firewall always refuses, amid others that pass, would then have sent the lead round for a day.

**Cost.** Two more writes of the ledger for each outage. While one event stays refused, the outage lasts, and its refusals count for up to an hour as before.

**Test.** `TestADenialCountsOnlyWithinItsOutage`.
