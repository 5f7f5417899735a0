# The lab in parts, on real machines

## The question

Does the lab give a true verdict when its parts have separate kernels, wall clocks and a real network: no accidental drop, no stall, and first losses within 50 ms?
And what does an agent cost there, tunnels included? That decides whether 32 machines hold 4,000 agents.
One machine cannot answer it, because its parts share a clock, the kernel's locks and a loopback that costs nothing.
Four machines of 8 cores are the fewest that give several parts with racks beside one with collectors.

## The answer

One run of each scenario on four machines of 8 cores, 2 ms apart, with the third machine's wall clock an hour ahead. Both failed.

| scenario | agents a machine | busy cores of 8 | dropped by accident | result |
|---|---|---|---|---|
| `300-clean` | 15 to 24 | 2.0 to 3.4, and 6.5 on one that had a collector | 0 | 295 of 300 named in time, where 297 are needed. No report lost |
| `700-quiet` | 152 to 218 | 7.1 to 7.5 | 12 million | Spoilt: tunnels were late, and no collector answered at the end |

- The lab found the hour, to within 2 ms, and lost no packet while it had room. So the first run's verdict is the product's. Two faults went unreported, one was only listed, one was taken for congestion, and one was dated 4.9 s early. One healthy host was labelled `paused` before the first event.
- 175 agents beside a collector are too many for such a machine, and 218 without one fill it too. The lab itself took about 2 cores there. This does not show that the design's 140 agents a machine fit, so try one machine's share before running on 32.
- The second run gave 415 false blames, all while the rig dropped packets. Its "2,360 reports lost" came after the final listing had timed out, so it is probably the listing that was cut short. That was not checked.
