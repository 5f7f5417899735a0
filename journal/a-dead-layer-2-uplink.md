# A layer-2 rack's dead uplink passed for its hosts' trouble

**Found by** an independent test of fabrics, before [the change that caused it](judging-silent-gateways-again.md) was released. Once the gateway's entry failed, every host of the rack got `host_route` and the finding stopped. After an early flush nothing paged.

**Cause.** Acks from rack-mates were taken to clear the way to the gateway. They clear only the host's own cable.

**Fix.** They no longer count if routed visits were being lost before the entry failed.

**Test.** `TestARackMatesAcksDoNotClearTheWayToTheGateway`.

**Cost.** A rack whose gateway falls silent after those of all other racks now vouches, with its hosts listed beside their links, as racks without a shared subnet do.
