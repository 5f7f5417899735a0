# Floor faults beside a dead host, a silent gateway and a renaming

**Found by** [an earlier check](check-of-staged-uploads-and-stable-ids.md), in which 1 of 7 was named and paged.
Real agents run on four leaves with two hosts each, and three spines, with Linux's default limit on ICMP. Seven faults drop 0.03% for 2 s each.
Later runs gave 1 and 2 of 7; 3 without the renamings, and 4 without the silent gateway. None named a healthy link.

It had three causes.

| cause | fix | test |
|---|---|---|
| A host whose gateway is silent could not ask senders about what it missed. Faults towards it went unseen, and others lost two fifths of their hits | It keeps [calling past the neighbour table](past-the-neighbour-table.md). While calls are answered, its acks and questions go that way too | `TestLossTowardsAHostWhoseGatewayFellSilentIsReported` |
| Every unanswered visit and retest to a dead or mute peer was traced at every hop, about five a second. A Linux switch answers each host once a second, so nothing was left when a fault came: 3 of its 22 hits showed their spine | Once a peer has been silent for 8 s, and a trace has got to its rack, that rack's visits get one trace in 2 s, and its retests none | `TestAPeerThatIsGoneCostsFewTraces` |
| With two tiers, only faults show that traces follow probes. What they had shown was saved by name, so a renaming dropped it | It is saved by id | `TestWhatFaultsHaveShownOfTracesOutlastsARenaming` |

**Result.** 5 of 7, in each of two runs with these fixes. In the second, a named fault also paged again as a list, after two renamings: its finding had given up its hits, probably since checkpoints go by a digest of names.
A digest of ids was tried. Its one run had no second page, but named only 4 of 7, which proves nothing either way. It was not kept.
The last run, on a seed drawn after all changes, gave **3 of 7**. None was missed. Two lists were at the lone host, and two were for faults on other hosts' links, which was not traced. **So this is only partly fixed.**

**Left.** Most of the others were on uplinks of the dead host's leaf, and were listed with the link of its only other host. Two of those lists only warned, since their rate is that of the busier link.
Only traces or tests tell the two apart. One host gets about six answers from a spine in 2 s, and a load starts a new locator, which lacks the counts of its predecessor's tests.

**Wrong guesses.** Probes that were never sent were thought to count as having crossed. Rates read low because a list takes the rate of its likeliest member, which often had three times the traffic.
The scarce traces were put down to the small fleet, until the hops of each hit were printed: the very first hit of a fault already had no answer.

**Not chosen.** Sending probes past the table too. That takes a system call for each, and passes the host's firewall.

**Cost.** Behind a silent gateway, acks pass the host's IP firewall unseen, and five calls a second go on for as long as it lasts. Such a host takes no part in tests.

**A new wrong answer, still open.** An independent test killed links of a leaf that already answered no ARP. Before these fixes that gave only `host_route`, and no page. Now it pages, but up to three times, and for healthy links. Unanswered calls make a host vouch for probes that its own kernel discards, though the calls may have died anywhere on their way.
