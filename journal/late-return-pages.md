# A fault whose reports came late never paged

**Found by** an independent test of the clients and connectors. A second such test showed the case with no silence.

## How it showed
A port was silenced, lost packets, and its finding closed. The silence was lifted. Then the agents were cut off for 25 s, and the port lost 1% for 8 s of them. The finding took the new losses, and nobody was paged.
The same happened after an acknowledgement, and to a closed warning that late reports made critical.

## Cause
A fault that is over before its reports arrive goes from `closed` to `closed`. The store ended an acknowledgement only on seeing `open`, and the sender took every change to an old closed finding for more evidence of the same thing.
The sender also reads only each finding's latest version, so a finding that opened and closed between two readings was missed in the same way.

## Fix
`Finding.ReturnsAfter` is the one definition of news: the finding opens, turns critical, comes back from `withdrawn`, or gains harm at least 10 s after what it had, which would have reopened it had the reports been on time.
The store then ends the acknowledgement and writes the revision into `returned`. The sender compares that with how far it has read.

## Test
`TestAClosedFindingPagesForNewsThatComesLate`, `TestALateReturnPagesThoughResolvedWasOnItsWay`, and in the store `TestAnAcknowledgementEndsWhenLateReportsShowThatTheFaultReturned`.

## Cost
Store format 5, since an older replica would keep the acknowledgement. Until every collector is upgraded, the bug stays.
A fault that fell wholly inside a silence pages if its reports come after the silence has ended.

## Attempts and wrong guesses
- Saving an open version just before the closed one would clear the acknowledgement in every version of the store, with no new format. But the sender would never see it. Argued, not built.
- Remembering each resolved finding's last harm in the sender's ledger leaves the acknowledgement standing, so the return would be quiet. Argued, not built.
- The first version deleted the sender's own rule for a return while `resolved` is on its way. An independent test of the fix showed that a group in mid-upgrade then lost a page that 0.3.0 sent, so the rule is back.
