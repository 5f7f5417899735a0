# A chassis gave `unlocated`, and a false `stale_topology`

**Found** by an independent test of other fabrics, on kernel routers. Each switch of the middle tier was several routers, so crossing it took three off the TTL.

**Cause.** A trace was laid over the topology at one switch for each TTL. The second answer of one switch fitted no path, and hits with such traces blame no link.

**Fix.** A switch that answers at several TTLs of one trace teaches the fabric how many its tier may take. Later answers may then come that much later, also in traces with gaps. Inquiries and `verify` ask each TTL at which a place may lie.
A trace that was pieced together teaches nothing, and nor does one that could be a loop with a silent member.

**Rejected.** Dropping the repeated answers before a trace is laid. Most traces have gaps, so the repeats do not show, and tests need the true TTLs to ask again.

**Cost.** Across a chassis, unanswered TTLs no longer say where a train was lost. A detour that is no longer than the chassis's extra hops goes unnoticed. Other fabrics are laid as before.

**Test.** `TestAChassisThatAnswersSeveralTTLsFitsTheTopology`, and the opposite case, `TestALoopIsNoChassis`.
