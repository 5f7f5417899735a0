# A null route beside a dead link was taken for its way back, and did not page

**Found** by the author of [the fix that caused it](way-back-looked-drained.md), with an earlier tester's script on Linux routers.

**How it showed.** At `--max-mbit 10`, a leaf's link to a spine was dead and acknowledged. The spine then got a null route for that rack. The finding widened to the cable, and nothing paged.

**Cause.** The null route takes just the trains that a dead way back would. The search prefers the cable, since one fault then explains all, and that alone widened the finding.

**Fix.** It now also takes three lost trains whose traces ended at the switch that the way back leaves. A switch looks up the route before the TTL, so one with a null route answers for none.
The first case now pages 6 or 7 s after the null route, and ends with a list that has the spine's link to the rack. A way back that stops when ARP expires still gives one finding and one page. Each was run twice.

**Test.** `TestAWayBackIsDeadOnlyIfItsSwitchAnswersForTheLostTrains`.

**Cost.** Without an inquiry, a dead way back pages again if its switch answers no traces. The null route's list has the dead link too, and can take its later hits, so that the link's own finding closes. In one of the two runs that paged a further time.
A filter that comes after the TTL check, for just that traffic, gives the same losses and answers as a dead way back, so nothing can tell them apart. Draining the cable ends both.

**What the fix broke.** An independent test of it found that a host's dead link then paged again when its way back stopped, in 4 of 4 runs at `--max-mbit 10`: traces never show a host's link.
Hosts' cables are now exempt, as `TestAHostsDeadLinkTakesItsWayBackWithoutTraces` shows. So a null route for a host whose own link is already dead is taken for its cable.
