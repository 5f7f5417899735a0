# A layer-2 rack's dead uplink passed for its hosts' trouble

**Found by** an independent test of fabrics, before [the change that caused it](judging-silent-gateways-again.md) was released. Once the gateway's entry failed, every host of the rack got `host_route` and the finding stopped. After an early flush nothing paged.

**Cause.** Acks from rack-mates were taken to clear the way to the gateway. They clear only the host's own cable.

**Fix.** They no longer count if routed visits were being lost before the entry failed, and routed peers either are still heard or were all lost at once.

**Test.** `TestARackMatesAcksDoNotClearTheWayToTheGateway`.

**A failed attempt.** With the first condition alone, the last host of a fleet whose gateways all fall silent got no `host_route`, in two of three real runs.

**Left.** If a third of routed visits were already being missed, an uplink that dies both ways still passes for the hosts' trouble. One that is dead one way gets two findings, as on 0.5.0.
