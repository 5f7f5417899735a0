# Two failing NICs paged their rack's uplinks

**Found by** a reading of the known limits. NICs with lagging counters drop probes on two hosts of a rack, and both die before the counters show it.

**Cause.** Receivers mark such hits unconfirmed, but the locator heeded that only for one sender, and only if the place had its own link.

**Fix.** Two senders count too, if the place has all uplinks of their leaf. One uplink of several is still named, since no NIC picks those probes.

**Test.** `TestUnconfirmedLossesOfTwoSendersBlameNoUplink`. It was not tried on real agents.

**A wrong guess.** The first test had two hosts of a rack of four, and passed without a fix: the other two clear the uplinks. It takes a rack with no other sender.

**Cost.** If all uplinks of a rack of two lose probes for under 3 s, and both hosts then die, they get `unlocated` and that loss does not page.

**Later,** any number of one rack's senders counted (`TestUnconfirmedLossesOfAWholeRackBlameNoUplink`), at the same cost for a whole rack that dies.
