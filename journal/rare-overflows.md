# A queue that seldom overflows shows late (open)

**Found** by `TestCongestion`, on Linux routers: TCP bursts every 3 s overflow two ports, and neither is `congestion` within a minute.

**Cause.** Probes hardly meet the overflows. The leader's inputs were recorded in one failing run. In that minute the uplink cost six trains their tails, at five moments. The downlink dropped 618 packets, and harmed one train.
One train names no port. Nor may a single burst, however many trains it harms, so each moment counts for a score of 6 at most, and a fault needs 25.

**Tried.** The recording was replayed with twice that cap, and with a baseline a hundred times lower for trains that wait and lose their tails. The uplink then showed 46 s after its first hit, not 55, and the downlink still never.
That was not kept: it gains 9 s on a warning, and lets about three bursts of any sort convict a port. More probes through the suspect port would find it sooner, and add load where there is too much.

Such a queue did not page in this run, so that part of the issue was not looked into.

**Test.** `TestCongestion` is expected to fail so.
