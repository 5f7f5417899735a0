# One locator

## The problem

There were two locators. The default one traces a path after harm, and searches the whole fleet. The mapped one
(`--locator mapped`) kept 80% of the probes on five-tuples whose paths it already knew, and decided each group of
suspects alone. Agents, planner and collectors carried both, and every fix had to be weighed against both.

## The comparison

Each got a trial of improvements on top of 54af0f51. Neither trial's patch was fit to keep.

| | default | mapped |
|---|---|---|
| Floor faults placed by about 290 real agents beside 30 standing faults, in three runs on 32 idle cores | 117 of 120, median 1.9 to 2.0 s | 120 of 120, 1.2 to 1.4 s |
| An agent's share of a core in those runs | 1.9 to 2.0% | 2.7 to 2.8% |
| Faults placed in 64 fresh mixed runs, with the mapped locator's patch | 92% | 98% |
| Runs among those with a wrong place | 0 | 3 |
| Scenario files passed, of 94 | 90 | 79 |
| 300 hosts, 120 standing faults and a failover, with free CPU | 16 of 20 | Stopped at 34 GB |
| 4,000 simulated hosts and 200 standing faults, with time charged | 0 of 58, and 97 of 97 with a ledger of settled faults | No rig |
| The same against three real collectors, with a failover, in three runs on 32 cores | No run had ended after 230 s, with the ledger or without | No rig |

## The choice

The mapped locator placed more faults, and sooner. But a wrong place gets a good link drained, and CI allows none in
360 runs. It had 15 in 160 before its patch, and three earlier attempts to close that gap had failed. The default one
is accurate when it has the CPU, and can be improved a step at a time. So it stays. 54af0f51 has the other's code.

The simulation flattered the ledger. A real leader was 94 to 122 s behind with it, and 166 to 184 s without.

## Taking it out

The agent's part was removed by undoing the commits that added it, so its other paths are as they were before.

- `--locator search` still starts. Any other value is refused, so that nobody believes a trial to be running.
- Saved reports and settings have keys that nothing reads now, and the decoders pass over those. A mapped hit becomes
  a plain one, with both of its traces.
- A new agent does not announce mapped trains, so a mapping leader of 54af0f51 has its peers send it the usual ones.
