# An answer without terms ended an earlier hold

**Found by** reading, beside [a second answer that took back the first](a-second-answer-took-back-the-first.md). It was shown in the ledger, and not on real agents.

**Cause.** A sender whose NIC counts late says in its answer for how long it may still retract, up to about 3.2 s. The receiver kept that for the stream, from the latest answer.
An answer that is `Unsure`, or about a window that the counters already cover, has no terms, and so set the hold to zero.
An earlier loss was then reported after 2.1 s, as confirmed, and the retraction came too late. So a drop in the host's own NIC could count against a link.

**Fix.** A hold gets shorter only once the answers that were given under it have run out. Senders with fresh counters are not affected.

**Test.** `TestAnAnswerWithoutTermsDoesNotShortenAnEarlierHold`.
