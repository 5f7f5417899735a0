# Beside a wrong row of the topology, a fault paged twice or never

**Found** by an independent test of a storage fabric, on kernel routers, with one host under the wrong leaf and one cable missing.

**Twice.** A fault on a correctly listed uplink was named from the other hosts' hits. The misplaced host's hits could not have crossed it, by the topology, so they paged as `unlocated`.
They are now laid from the switch that traces show the host to be under. Their finding is not published while faults that have a place lie on the ways of four fifths of its latest hits, and of the traced ones among them.

**Never.** All unlocated harm within 12 s of other unlocated harm was one finding. A fault on the missing cable, in another pod, so joined the finding of the host's link, whose alert had not resolved yet.
After a lull, harm now joins only if most of it is between the hosts or racks that the finding kept to.

**Rejected.** Moving the host to its true rack for the search. Agents count their traffic by the racks of the plan, so the rates would be wrong, and the port is unknown.

**Cost and limits.** The named fault's `hits` leave out the misplaced host's. Two unlocated faults that overlap in time still share a finding. If the topology has no host at all under the true switch, the second page stays.

**Tests.** `TestAFaultBesideAMisplacedHostPagesOnce` and `TestUnlocatedHarmPagesAgainOnlyBetweenOtherHosts` fail without the fixes. `TestAMisplacedHostsOwnFaultPagesBesideAnother` is the opposite case.
