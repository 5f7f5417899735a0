# Two cases of host trouble that remain

**Found by** a review of what this journal admits. A link that reorders by over 100 ms pages for `loss` if all its receivers stall before the first late probe comes. Agents that are short of CPU can give a wrong link a `warning` for delay.

**Cause.** In the first, the late probes come into a full ring, which counts them with all others that it drops. The sender knows only that they left. So the hosts see exactly what they see when the same probes are lost and the receivers stall, as in `scenarios/hosts/stall-after-fault.yaml`, which must page. The link that is named is the faulty one, and only the kind is wrong. In the second, a starved kernel stamps arrivals late, and that looks like time on the wire.

**Fix.** None. The first cannot be told from real loss by anything that the hosts or their peers have. The second could be, by a NIC's own timestamps, and was not tried.

**Test.** `TestAStarvedKernelsLateStampsAreNoDelay` shows the second, and is expected to fail. A wait of 50 ms or more is already taken for a standstill.

**Cost.** Nothing.
