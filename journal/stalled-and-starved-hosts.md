# Stalled and starved hosts

**Found by** a review of what this journal admits. A link that reorders by over 100 ms pages for `loss` if all its receivers stall before the first late probe comes. Agents that are short of CPU can give a wrong link a `warning` for delay.

**Cause.** In the first, the late probes come into a full ring, which counts them with all others that it drops. The sender knows only that they left. So the hosts see exactly what they see when the same probes are lost and the receivers stall, as in `scenarios/hosts/stall-after-fault.yaml`, which must page. The link that is named is the faulty one, and only the kind is wrong. In the second, a starved kernel stamps arrivals late, and that looks like time on the wire.

**Fix.** None for the first, which cannot be told from real loss by anything that the hosts or their peers have. For the second, an agent notes each gap of over 22 ms between its ticks. A kernel that waits with it for the 20 ms that make a probe late must cause one. The receiver takes the longest such gap off a train's delay. The sender does not vouch for the delay of a train that it sent into one. Loss is judged as before.

**Still open.** A kernel can put off its packets while the agent runs on time, as when only the CPU with the NIC's interrupts is starved. The stamps and ticks are then those of a slow link. A NIC's own timestamps could tell, and were not tried. The leader [now doubts the link](slow-hosts-named-an-uplink.md).

**Test.** `TestAStarvedKernelsLateStampsAreNoDelay`, for both ends, also checks that longer delay is still reported. A kernel that holds up all trains is [now told apart](vouching-for-each-nic.md).

**Cost.** Hosts whose ticks are often late report fewer late trains. One that has slowed to a tick every 40 ms vouches for no delay of its own trains, and is labelled `paused`.
