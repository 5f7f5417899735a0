name: 1000-agents
purpose: 1,000 agents, 300 floor faults, flips, host trouble and the loss of a collector. It needs 32 cores.
seed: 91
topology:
  hosts:
    - - [32, 30, 28, 26, 24, 24, 22, 20, 20, 20, 18, 18, 16, 16, 12, 8, 6]
      - [30, 28, 26, 24, 24, 22, 22, 20, 20, 20, 18, 18, 16, 14, 12, 10, 6]
      - [32, 28, 26, 24, 24, 22, 20, 20, 20, 20, 18, 18, 16, 16, 12, 10, 4]
  agents: 1000
  ecmp: 16
  agg_uplinks: 4
tolerance: {misses: 3}
events:
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, ports: all, pick: 10, jitter: 2, repeat: {every: 2, times: 30}}
  - {id: flip, at: 5, for: 2, do: flip, rate: 0.0003, offset: 50, bit: 3, ports: all, pick: 1, repeat: {every: 6, times: 10}}
  - {id: leader, at: 30, for: 15, do: collector_kill, node: leader}
  - {id: clocks, do: clock_skew, spread_s: 30}
  - {id: kill, at: 1, for: 3, do: agent_kill, pick: 3, jitter: 5, repeat: {every: 10, times: 6}}
  - {id: empty, at: 1, for: 1, do: agent_kill, empty_disk: true, pick: 1, jitter: 15, repeat: {every: 20, times: 3}}
  - {id: pause, at: 1, for: 2, do: agent_pause, pick: 3, jitter: 5, repeat: {every: 10, times: 6}}
  - {id: overload, at: 1, for: 3, do: overload, pps: 20000, pick: 1, jitter: 5, repeat: {every: 10, times: 6}}
  - {id: forward, at: 1, do: clock_jump, by_s: 20, pick: 1, jitter: 15, repeat: {every: 20, times: 3}}
  - {id: back, at: 1, do: clock_jump, by_s: -20, pick: 1, jitter: 15, repeat: {every: 20, times: 3}}
