# Dropping a dead sender's losses named its neighbour's link

**Found** by an independent test of the clients. A rack's uplink lost 0.04% for 2 s, and one of the rack's two hosts crashed as that ended. The other host's healthy link paged, and the uplink was in no finding, in 11 of 15 trials. `between` called the dead host's last seconds `clean`. Version 0.3.0 did neither.

**Cause.** [An earlier fix](outliving-the-word.md) threw away the losses of a sender that died before it could retract them. Its trains of that time still counted, and as clean they cleared the uplink.

**Fix.** No loss is thrown away for want of that word. After 0.8 s more it is reported, marked `unconfirmed`. That is full evidence of every place but the sender's own uplink, where the NIC explains it as well.
If a finding names or lists that link, and has under four other trains, the host gets an `unlocated` warning instead, which also keeps `between` from saying `clean`.

**Not kept, all on paper.** Voiding the receiver's tally only helps at receivers that lost a probe, and in a large fleet most did not. Cutting the silent sender's last tallies at the leader misses a host whose NIC goes down while its heartbeats go on. Holding back every tally until the counters cover it would delay all findings by 2 s.
A first version only withheld the link's finding, and `between` still said `clean` in 3 of 3 trials. A review of the second found that it let shortlists through, and counted a merged hit as one train.

**Tests.** `TestAWordAheadOfTheCountersStandsOnlyIfItsSenderLives`, `TestUnconfirmedLossesOfOneSenderBlameNoLink` and `TestUnconfirmedLossesAccuseAnyLinkButTheirSendersOwn`.

**Cost.** Such losses count as `LOST`, though a NIC may have dropped them. If two rack-mates' NICs do so and both die, their switch's links are blamed, which is the likelier cause. A sender that wakes later can no longer retract them. Collectors of 0.3.0 ignore the mark, and blame as they always did.
