name: 300-clean
purpose: 300 floor faults on uneven racks of a clean fabric, with host trouble throughout.
seed: 81
topology: {hosts: [[[16, 8, 4], [12, 10, 3], [14, 7, 6]]], agents: 80, ecmp: 8, agg_uplinks: 2}
tolerance: {misses: 3}
events:
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, ports: all, pick: 6, jitter: 2, repeat: {every: 2, times: 50}}
  - {id: clocks, do: clock_skew, spread_s: 30}
  - {id: kill, at: 1, for: 3, do: agent_kill, pick: 1, jitter: 5, repeat: {every: 10, times: 10}}
  - {id: empty, at: 1, for: 1, do: agent_kill, empty_disk: true, pick: 1, jitter: 15, repeat: {every: 20, times: 5}}
  - {id: pause, at: 1, for: 2, do: agent_pause, pick: 1, jitter: 5, repeat: {every: 10, times: 10}}
  - {id: overload, at: 1, for: 3, do: overload, pps: 20000, pick: 1, jitter: 5, repeat: {every: 10, times: 10}}
  - {id: forward, at: 1, do: clock_jump, by_s: 20, pick: 1, jitter: 15, repeat: {every: 20, times: 5}}
  - {id: back, at: 1, do: clock_jump, by_s: -20, pick: 1, jitter: 15, repeat: {every: 20, times: 5}}
