# A filter on the port for messages paged as a black hole

**Found by** an independent test of real agents. A leaf filtered that port for IPv6, while one host's link lost 1% and agents were short of CPU. In 3 of 8 runs, healthy links were listed or named with "100% lost".

**Cause.** An unanswered visit counts as lost unless its peer says within 3 s that it was reminded of the ack. Reminders went in closers, which the filter took, and in the last train of the next visit.
The saved reports of failing runs showed a sender whose rotation had slowed to 3 trains a second: its peers went 4 to 7 s without a reminder while they vouched for listening. A large fleet visits a peer that seldom with no load at all.

**Fix.** If no train has reminded the peer 1.9 s after an unanswered visit, a visit of one train does. It is an ordinary train, so older receivers understand it, and it needs no reminder itself.
A visit that lasts over a second now says when it ended, so that the 3 s count from then. And a receiver that passes over a reminder because it has just had trouble no longer vouches for that moment.

**Test.** `TestAFilterOnMessagesLeavesNoVisitLookingLost` fails without any one of the three.

**Cost.** In an outage, one more train for each pair of hosts that is seldom visited, and at most one in 1.9 s for a pair whose retests go unanswered. It comes out of the planned rate. Agents of 0.3.0 send none, so their visits can still be misjudged.

**Wrong guess.** The first suspect was the reminder that is passed over. It is a real way to the same page, but not the one in those runs.
