# A probe that a shaper refused was counted twice

**Found by** an independent test of the agent on busy servers. A host's NIC had a `tbf` of 500 Mbit/s with 10 ms of queue, which eight TCP connections kept full.
Its uplink lost 0.3% for 40 s, 8,366 probes in all, and the only finding was the host's `send_drops`.

**Cause.** Behind such a qdisc each probe is a send of its own, which the kernel stamps as it enters the device and again as it leaves.
A probe that the full queue turns away fails its send, and that already voids its train. But it had its first stamp and never got the second, so it also counted
as a silent drop. That voids all that the address sent in the reading and in the 2 s before. The queue refused some probe in every such time.

**Fix.** A send that fails with `ENOBUFS` is taken off the list of those that have yet to leave.
The same run now names the link. Of 327 readings, 3 were void while the stamps came on, and 1 for probes that took over 20 ms to leave.

**Test.** `TestAProbeThatAFullQdiscRefusesIsNotHeld`, which also checks that a probe that is accepted and kept still puts the address in doubt.

**Left.** A queue that keeps probes for over 20 ms, or drops them after it has accepted them, still voids all that the address sends meanwhile.
Waiting longer for the second stamp would settle the loss. It was not tried, because the host's own queue would then read as delay or congestion on its link.
