# Every damaged probe counts

## Problem

The ring reads ahead of the kernel's checks, which is what lets it see a flip under a bad checksum. It also made a probe that the kernel then discarded count as delivered.
On kernel routers, a UDP checksum eight bits off on 0.1% of packets gave no finding, and nor did a last link that spoiled every IPv4 header checksum.
Four cleared bytes in the probe's header gave `loss`. A leaf that re-marked DSCP 26 to 24 gave critical corruption.

The tests had only flipped bits, a few at a time. So I wrote the rule as a property first: 20,000 seeded trains, one probe of each damaged anywhere by one of eleven means,
with or without mended checksums, through the real reader and ledger, against an oracle that only compares bytes (`TestEveryDamageIsReported`).

| of 20,000 | before | after |
|---|---|---|
| Nothing reported, though no healthy path does that | 1,187 | 0 |
| Loss, though one copy of the header was whole | 5,680 | 0 |
| Some of the payload's flips left out | 511 | 0 |

After: 14,645 give flips, 2,982 loss, and 2,373 are exempt, most because the damage happened to change nothing. The bound is the format: a probe of which neither copy survives
cannot be told from a stranger's packet. The changes were made together, so I have no count for each.

## What changed, and why

| cause | now |
|---|---|
| Mending began from the first copy and tried subsets of the differing bits, so 9 bits were too many even beside a whole second copy | Each copy is tried whole first: one more hash |
| The index was a vote of six bytes, so one garbled copy made a tie | A copy that is whole decides. If both are, as when one is left over from the probe before, the next index in order wins |
| The check covers addresses that the probe does not carry | A header equal to the last one read has its addresses, whatever the packet says |
| A UDP checksum counted only within two bits, for fear of offloads | The ring says when a checksum was verified or never filled in. Otherwise the kernel goes by those bytes, so the reader does |
| The IPv4 checksum was not looked at | It is, and the ledger drops its flips where a flipped TTL accounts for them |
| One garbled port or id marked the sender as rewriting that field, for good | It takes three probes of one train |

## The destination MAC

The ring has no link header, and I first meant to reject whatever the kernel marks as another host's. But a port marks frames that way for every bridge, macvlan or VLAN on it
that has an address of its own. So the socket filter compares such a frame with those addresses, and the probe is lost, as it is on a NIC that filters.
Reporting the bits would need a fourth layer in every flip, for a fault that most NICs turn into loss anyway. Other traffic never reaches that part of the filter.

## Re-marking

The old rule kept one score for each class: a one-bit change was a policy if most arrivals had it. One leaf of four is not most. Options:

| rule | trouble |
|---|---|
| A score for each sender | A policy on one spine changes a sixteenth of every sender's trains, and the first probes after a policy is set are flips |
| Never judge the DSCP | Gives up a byte that the lab flips, and a flipped class moves storage traffic out of its lossless queue |
| Judge each train by itself (chosen) | A stuck bit that changes every packet passes for a policy. It did before, too |

A train has one five-tuple and is over in microseconds, so a policy treats it alike. I built only this one. The old rule failed four of the first ten healthy changes in
`TestWhatAHealthyPathDoesIsNoFlip`, in both families.

A policer does not treat a train alike, and one that turns 26 into 24 in scattered probes still paged. So one thing is learnt after all: a standard code point that took a stretch of a train, or lowered four of its probes,
is a policer's from then on. The price is a bit that sticks at 0 in over about 5% of packets and happens to give such a code point.
A message has no train, so its mark counts only while trains show flips in the same bits.

## Receive offload on older kernels

By the source, UDP receive offload before 6.9 joins packets whose TTL, TOS or id differ, under the first one's header. I ran Debian's two oldest kernels under QEMU, with a virtio NIC that joined about nine frames into each packet,
and changed each field in 1 probe of 200. On 6.1.197, 18, 23 and 52 were changed and 19, 25 and 55 reported; on 5.10.262, 17, 20 and 62 against 18, 21 and 66. The counter was read just before the rule went, hence the excess.
So neither is affected, and I had no kernel that is. The agent could leave offload off on old kernels, but a version number does not say which have the fix.
