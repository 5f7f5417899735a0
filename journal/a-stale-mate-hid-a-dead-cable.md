# A stale entry for one rack-mate hid the host's dead cable

**Found by** an independent test of fabrics, on real agents. A host with one wrong permanent entry got no finding when its cable died. 0.5.0 paged it.

**Cause.** The trouble counted for that one peer only while routed visits were being acknowledged. A dead cable ends those, so the trouble then excused all of the address's loss.

**Fix.** Once visits have been acknowledged beside it for over a second, it stays that one peer's. Such trouble also kept the unanswered visits to all other peers from being reported, and no longer does.

**Test.** `TestAStaleEntryForARackMateHidesNoDeadCable`.

**Left.** In the one real run the cable paged after 4 s. Its leaf paged too, once the host's entry for its gateway had failed, as on 0.5.0. That was not traced.
