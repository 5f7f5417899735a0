# A rack whose hosts were all silent got no probes

**Found by** an independent test of probing. A rack that returned while the collectors were down stayed unprobed, and a fault towards it was missed. A rack with a wrong gateway paged healthy links.

**Cause.** The plan has no flows to a rack without a live host, and an agent's trickle follows its shares. The hosts with the wrong gateway then heard nobody, took that for a dead cable, and vouched.

**Fix.** Orders keep a share for such a rack, at the least rate that the sender has for any other (`plan/standby.go`). Planning for it in full would have lowered the rates that the other links need while it is dead.
A host that has heard its peers beside a gateway that never answered also keeps its `host_route` when they fall quiet, since a trickle has gaps of over a second.

**Tests.** `TestARackKeepsAShareOnlyWhileItsHostsAreSilent`, `TestAWrongGatewayStaysTheHostsWhenPeersGiveUpOnIt`.

**Cost.** Four probes a second for each dead address. From the rack's return until the next plan, its peers send that share on top of their rates, within `--max-mbit`.
