# Why the mapped locator went

**Problem.** There were two locators. The default one searches the whole fleet, on paths that are traced after harm.
The mapped one kept 80% of the probes on a few five-tuples with known paths, and decided each group of suspects by itself.
It was to replace the default once it passed [a gate](mapped-locator-gate.md), and three attempts at that gate failed.
Meanwhile every fix went into the default one, and nobody rebuilt it, since it was about to go.

**Trial.** Each got an equal trial of improvements, as patches to 54af0f51. These figures are from that trial, and were not measured again.

| | default | mapped |
|---|---|---|
| About 290 real agents beside 30 standing faults, three runs on 32 idle cores: floor faults placed | 117 of 120, median 1.9 to 2.0 s | 120 of 120, 1.2 to 1.4 s |
| An agent's share of a core there | 1.9 to 2.0% | 2.7 to 2.8% |
| 64 fresh mixed runs, with the mapped one patched: placed | 92% | 98% |
| Runs with a wrong place among those | 0 | 3 |
| Scenario files that pass, of 94 | 90 | 79 |
| 300 hosts, 120 standing faults and a failover, with free CPU | 16 of 20 | Stopped at 34 GB |
| 4,000 simulated hosts with 200 standing faults, time charged | 0 of 58; 97 of 97 once known faults were set aside | No rig |
| The same against three real collectors, with a failover | The leader fell 166 to 184 s behind; 94 to 122 s with known faults set aside | No rig |

Unpatched, on seed 408250, the mapped one had a wrong place in 15 of 160 runs, and placed 95.8% of 717 faults.

**Choice.** The mapped one was simpler, and placed more. But a wrong place gets a good link drained, and it was far from having none.
The default one is accurate at scale when it has the CPU, and can be improved in steps that each pass CI. So it stays, and is to get
the other's shape: pure decisions, local to a group of suspects, with a budget of work. The deleted code is in 54af0f51,
under `internal/locate/{place,table,row,watch,steer,finding,coverage,stale,mapped}`.

**The move.** `locate/old` became `locate`. The types that a collector shares with the locator were in `locate`, and the locator's own
packages import them, so they moved to `locate/seam` to avoid a cycle. Older journal entries use the old paths.

**Still there.** The agent's small wheel and its part of the planner remain, though no flag selects them any more.
