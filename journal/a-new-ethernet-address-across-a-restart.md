# A new Ethernet address across a restart paged the link

**Found by** an independent test of the agent on servers. The host's address changed while its agent was stopped, as when a NIC is replaced, and the leaf kept the old one for 20 s.
The healthy link to the host was named, and paged.

**Cause.** The agent doubts arrivals after [a change that it sees](neighbours-entries-for-the-host.md), but each prober began with no earlier address to compare.
That also held when a prober was replaced within one run.

**Fix.** The agent saves the host's Ethernet addresses with its cached orders, and a new prober that finds others treats that as a change.
They are saved only once a router has delivered to them, so a second restart keeps the doubt. The same run now gives only the host's `host_route`.
The cached state gains one field, which older agents ignore.

**Not chosen.** Doubting arrivals after every start would need no state, but a host that starts beside a dead link would then never name it.

**Tests.** `TestAnEthernetAddressThatChangedBetweenProbersIsNew` and `TestEthernetAddressesOutliveARestart`.

**Left.** An agent that starts with an empty data folder knows of no earlier address.
