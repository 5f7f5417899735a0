# After a renaming, a repeated silence was listed twice

**Found** by `TestRenamingsAndReaddressingsChangeNothingButLabels`, on its first seed. It gives two groups of three the same random silences, pauses, revocations, drained faults, acknowledgements, repairs and failovers. One also gets loads that shuffle every device's name, address or port names. Their answers must agree. It has no agents, so it covers neither `between` nor the delivery of alerts.

**Cause.** A silence with the same author and note extends the one in force. The store looks for that under the target's name, which had changed.

**Fix.** The leader finds the silence by id, and extends it under the names that it was saved with, as a lift already did. It costs nothing.

**A false alarm.** At first, every renaming seemed to empty the list of unrepaired links. The test had saved closed findings whose harm was under a second old, and each new locator rightly opened them again.
