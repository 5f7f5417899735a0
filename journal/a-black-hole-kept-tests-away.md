# One host's black hole kept all tests off its switch

**Found** in runs 2, 21 and 99 of seed 189473357. A switch discarded the traffic of one host, and floor faults on paths through it got long lists.

**Cause.** A named switch made all of its links count as faulty, until 5 s after its last hit. Warnings across them were put down to it, and no test crossed them. But a black hole gives no warnings, and spares other hosts' traffic.

**Fix.** A switch that discards all traffic of some hosts, and nothing else, is left out of that set. A test's five-tuple that does fall into the hole has no count, and is ignored as before.

**Test.** `TestTestsCrossASwitchThatDiscardsOnlyOneHostsTraffic`. Together with [the fix to traces](tests-kept-hits-untraced.md), runs 21 and 99 pass. Run 2 does not: its spines had no answers left.

**Cost.** Some of a test's probes go into the hole.
