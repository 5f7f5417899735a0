# A sender that died could not retract

**Found by** a review of what this journal admits. A NIC's own drops could be blamed on its link, if the agent died in the 2 to 3 s before its counters showed them.

**Cause.** A sender vouches at once and retracts later. The receiver took silence for no retraction.

**Fix.** Where the sender's counters lag, the receiver needs a sign of life from after that time, and asks for one if no probe brings it. An agent that is stopped cleanly stays for those questions.

**Test.** `TestAWordAheadOfTheCountersStandsOnlyIfItsSenderLives`.

**Cost.** Up to one more question and answer for each loss on such NICs, and about 100 ms. A sender that was killed took those seconds of its losses with it, which [turned out worse than the bug](dead-senders-losses.md). One that an operator pauses can neither retract nor answer, and its word stands, or a pause would hide faults again.

**A review of the fix** pointed out that a stopping sender left after its own hold, though nobody asks before 2.1 s. It now stays for the longer of the two (`TestASenderThatStopsStaysToBeAskedAgain`).
