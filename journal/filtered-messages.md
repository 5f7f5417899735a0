# A switch's filter on the port for messages blinded a host in silence

**Found by** an independent test of the fix for [a host's own firewall](blocked-messages.md). 1% loss to the host gave no finding and no label, in 2 of 2 runs.

**Cause.** A loss counts only if its sender answers a question. The agent noticed only sends that fail, and the leader dismissed unanswered visits whose peer had heard them.

**Fix.** An unanswered visit says whether the peer's probes went on arriving without any of its messages. If the peer also heard the sender, then probes pass both ways, and the leader labels as `filtered` the end that has this with more peers. The loss itself stays unknown, since nobody can vouch for it.

**Test.** `TestUnansweredVisitsSayWhetherOnlyMessagesAreLost`, `TestAHostWhoseMessagesAreFilteredIsLabelled`.

**Cost.** One new cause, and one field in a report. Agents send each other nothing new.

**Wrong turns.** An agent cannot decide alone: with both directions filtered, it sees what it sees when its uplink is dead. Judging each report as it came labelled the first healthy peer too, so the leader waits 3 s for the others. And a peer hears the sender when any outage ends, so only what it heard while the sender still waited counts.

**What the fix broke.** In an independent test of a half-upgraded fleet, a rack of older agents was filtered, and the one new agent, in another rack, got the label. Only new agents report such pairs, so it had the most.
A host that reports only the hosts of one other rack now counts for none: `TestACanaryIsLabelledOnlyForItsOwnFilter`.

A later test filtered two racks, and the new agent got the label again. Now a host also counts for none if it alone reports the pairs, its rack-mates are not among them, and its round trips show that some other rack went on answering.
`TestACanaryIsNotLabelledForTwoFilteredRacks` and `TestACanaryThatNoOtherRackAnswersIsLabelled` show it. A first attempt asked for two racks that answer, one being its own. It failed on real agents, which seldom probe their rack-mates.
Where round trips come seldom, as in a large fleet, the filter must outlast two of them.
