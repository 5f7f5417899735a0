# A fault that nobody watched was closed as over

Found by independent tests of the clients and of locating, on real agents.

## How it showed
A port lost 0.1% throughout. A partition of 20 s, or `pause RACK`, closed its finding, which resolved the alert, dropped the acknowledgement and paged again.
After a pause or an outage of over a minute the port got a second finding. So did a link that was dead one way, after a failover, and the second also listed the healthy direction.

## Cause
A finding closed if *any* host had sent for 5 s since its last hit, and harm carried it on only within 60 s of that hit, watched or not.
The black hole was another matter: a new leader's first inquiry could not yet tell the link from its cable, and only a finding from this leader's own inquiries could take such a list.

## Fix
`Meter.Watch` says what is known of a site for a time: how many trains crossed it that both hosts vouch for, or that such trains went round it. An open finding keeps a vigil on that, second by second.
It closes after 5 watched seconds in which seven hits would have been due, or half as many as it has. Until then, later harm is more of it, however late.
The vigil counts only time that is vouched for as it passes. A backlog brings its tallies before its hits are weighed, so crediting it would close the finding just before the evidence is read.
A finding that a former leader placed takes an inquiry's list that has its site. The rule about the whole fleet is gone.

## Wrong guess
For the black hole I first blamed the edge of the replay: a visit is read again, but not the peer's word that only its acknowledgements were lost. That does give a false finding in a unit test, and is fixed too,
but the real run failed just as before. The debug log then showed the cable among the inquiry's rivals for nine volleys. A simulated fleet never showed it.

A review of the fix found two more ways. A cable closed in a pause of its rack, since the senders of one direction and the receivers of the other passed for traffic that went round it.
And a link that harmed one host closed when that host was paused: I had asked for the victims only where a switch or a list was named.

In the one real run after that, with the whole fleet on one core, the dead cable's finding stayed open and acknowledged through the pause. But two more findings, both lists, opened after the resume. Their cause is not known.

## Test
`TestAVigilNeedsTheHostsBehindThePlace`, `TestAFaultThatIsNotWatchedKeepsItsFindingOpen`, `TestAnOutageCarriesOnAFormerLeadersFinding`, `TestAVisitFromBeforeTheReportsThatAreReadAgainIsNoLoss`.

## Cost
A finding behind a host or rack that never returns stays open until a load removes it. After a pause or a partition it closes some 9 s after probes are back.
Two faults on one port, on either side of an outage, share a finding. Without a topology it goes by the tallies of its five-tuples' hosts, and gives up on them after 2 hours, since no load could remove them.
`ending` is still empty for a switch or a list, and where no trace has shown either ending.

## Open no longer means harmed
`between` took an open finding's harm to last until now. An independent test of this fix repaired a fault and left its one victim stopped, and healthy pairs were then `harmed` without end.
Harm now reaches only as far past `last_seen` as a new version may be late, and is `maybe` after that: `TestAFindingThatIsOpenLongAfterItsLastHarmIsOnlyAMaybe`.
