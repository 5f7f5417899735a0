name: 300-precise
purpose: 300 floor faults whose switch-on the precise profile must place within 50 ms, with host trouble throughout.
seed: 83
topology: {hosts: [[[12, 8], [10, 7], [11, 8]]], agents: 56, ecmp: 8, agg_uplinks: 2}
profile: precise
tolerance: {misses: 3}
events:
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, ports: all, pick: 5, jitter: 2, repeat: {every: 2, times: 60}}
  - {id: clocks, do: clock_skew, spread_s: 30}
  - {id: kill, at: 1, for: 3, do: agent_kill, pick: 1, jitter: 5, repeat: {every: 10, times: 12}}
  - {id: empty, at: 1, for: 1, do: agent_kill, empty_disk: true, pick: 1, jitter: 15, repeat: {every: 20, times: 6}}
  - {id: pause, at: 1, for: 2, do: agent_pause, pick: 1, jitter: 5, repeat: {every: 10, times: 12}}
  - {id: overload, at: 1, for: 3, do: overload, pps: 20000, pick: 1, jitter: 5, repeat: {every: 10, times: 12}}
  - {id: forward, at: 1, do: clock_jump, by_s: 20, pick: 1, jitter: 15, repeat: {every: 20, times: 6}}
  - {id: back, at: 1, do: clock_jump, by_s: -20, pick: 1, jitter: 15, repeat: {every: 20, times: 6}}
