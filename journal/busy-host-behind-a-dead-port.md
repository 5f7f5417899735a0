# A busy host hid its dead port

**Found by** an independent test of real agents. A port dropped all UDP towards a host for 25 s, while its agent waited 80 ms for a CPU twice a second. There was no finding and no label, in 3 of 3 runs.

**Cause.** 50 ms with neither a tick nor an arrival counts as a [standstill](late-counters.md#standing-still), for which the host does not vouch. A host that has heard nobody for a second was exempt, but switches' replies to its own traces counted as hearing somebody.
So every wait was a standstill, no 3 s were left in which a visit could be judged, and brief standstills had no label.

**Fix.** For brief standstills, only a peer's packet counts as hearing somebody. The second is one of running time, so a host that hardly runs is not taken for deaf.
And standstills that keep a host blind for 8 s, while probes or acks go missing, label it `paused`. The code is `engine/standstill.go`.

**Tests.** `TestABusyHostBehindADeadPortStillVouches`, `TestAHostThatBriefStandstillsKeepBlindSaysSo`, `TestTheTimeThatAHostStoodStillDoesNotShowItDeaf`.
The first case now names the port after 8.6 s. The same waits on a sound fabric give no finding, and a host that stands still for 1 s is still only labelled.

**Cost.** A busy host that gets few probes can now be labelled during a fault elsewhere.

**What is left.** At 97% loss the host hears a peer now and then, so its waits still pass for standstills. It is labelled after 8.6 s, and the port is listed only once the waits end (`TestABusyHostReportsANearlyTotalLoss`).
Time spent waiting for a CPU does not show that the kernel ran: a virtual machine can be stopped while the agent is in the run queue.
[The amount of loss does show it](vouching-for-each-nic.md).
