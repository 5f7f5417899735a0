# Harmed and clean trains must enter the rows together

The first runs of the mapped locator named a ToR for a dead cable, and for a dead host link. The paths were right. But in a storm, rows are not missing at random:
a hit comes at once, and the word that other trains were clean comes late, or is wrong for a while. Each of these was seen in one scenario, and none was measured by itself on fresh seeds.

| what was counted | why that is wrong | now |
|---|---|---|
| A warning of the large wheel, at once | Its receiver's tally stands still for up to 2.5 s in a storm, so those were the only rows of their time | It waits for that tally, or for its report |
| A receiver's earlier word, after a shorter one | It had heard nothing of a dead stream, and vouched. When it learns of the gap, it takes that back | A heartbeat's tally also cuts back |
| The large wheel's estimated trains, while acks failed | They passed for clean across the dead link, so a switch that picks pairs fitted better | Times with late acks are left out |
| None of the large wheel's trains, on a link that routes have since left | The estimate went by the present map | It goes by the paths of its time |
| Every silent question | A host that is deaf takes all its five-tuples for dead, and hears no switch either | Silence counts only beside a train that was lost whole |
| A new leader's first tallies | They count on warnings that the former leader got | The last 3 s before its first heartbeat wait for their reports |
| The hits of a sender that a new leader has not heard | Its own link had hits and no traffic, and so explained them best | That link is taken to carry what a host sends |
| The first spool after a long partition, at once | The other hosts' tallies were a second away | A late hit waits 3 s for its sender |

## Still open

- A heartbeat holds 64 warnings. A receiver with more stops its tally until their reports are saved, so a floor fault beside a heavy one gets its rows 2 s late.
- The table takes 36 µs for a heartbeat that renews 32 paths, and 1.8 kB for a five-tuple (`BenchmarkQuietFleet`, 4,000 hosts). That would be 2.3 GB at 40,000.
- After a long partition of all agents, the first receiver's spool is still weighed before its neighbours' have come. In 1 of 3 timings of `cut-off-in-a-storm` that named
  its own link. All three leave the weak fault unreported.
- Unanswered visits become hits seconds after the rest. A switch that drops some pairs is then first seen at one host, and one run named that host's link for a second.
