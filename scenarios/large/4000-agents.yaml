name: 4000-agents
purpose: >-
  4,000 agents under 320 switches, lived-in, with 300 floor faults while the leader loses power, a follower is wiped,
  and a third of the agents return from a partition. It runs in parts, on about 32 machines of 8 cores.
seed: 97
topology:
  hosts: # each of the three clusters is a pod: 208 racks, 48 aggregation switches and 64 spines
    - - [32, 32, 32, 28, 28, 26, 24, 24, 24, 24, 24, 22, 22, 22, 22, 22, 22, 20, 20, 20, 20, 20, 20, 20,
         20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 18, 18, 18, 18, 18, 18, 18,
         18, 18, 18, 16, 16, 16, 16, 16, 16, 14, 14, 14, 14, 14, 12, 12, 12, 12, 12, 8, 8, 8]
      - [32, 32, 32, 32, 28, 28, 28, 28, 28, 24, 24, 24, 24, 24, 24, 22, 22, 22, 22, 20, 20, 20, 20, 20,
         20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18,
         18, 18, 16, 16, 16, 16, 16, 14, 14, 14, 12, 12, 12, 12, 12, 12, 12, 10, 10, 8, 8]
      - [32, 32, 32, 30, 30, 30, 30, 28, 28, 26, 24, 24, 24, 24, 24, 24, 24, 24, 24, 22, 22, 22, 22, 20,
         20, 20, 20, 20, 20, 20, 20, 20, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18, 18,
         16, 16, 16, 16, 16, 14, 14, 14, 14, 12, 12, 12, 12, 12, 12, 10, 10, 8, 8, 8, 8]
  agents: 4000
  ecmp: 16
  agg_uplinks: 4
background: 0.00001
background_spread: 1.15
duration: 245
require_coverage: true
tolerance: {misses: 3}
events:
  - {id: standing1, before_start: true, within: 120, do: drop, rate: 0.00001, ports: all, pick: 29}
  - {id: standing2, before_start: true, within: 120, do: drop, rate: 0.00003, ports: all, pick: 29}
  - {id: standing3, before_start: true, within: 120, do: drop, rate: 0.0001, ports: all, pick: 29}
  - {id: standing4, before_start: true, within: 120, do: drop, rate: 0.0003, ports: all, pick: 29}
  - {id: standing5, before_start: true, within: 120, do: drop, rate: 0.001, ports: all, pick: 28}
  - {id: standing6, before_start: true, within: 120, do: drop, rate: 0.003, ports: all, pick: 28}
  - {id: standing7, before_start: true, within: 120, do: drop, rate: 0.01, ports: all, pick: 28}

  # The test, from two minutes after a cold start.
  - {id: floor, at: 120, for: 2, do: drop, rate: 0.0003, ports: all, pick: 5, jitter: 2, repeat: {every: 2, times: 60}}
  - {id: leader, at: 140, for: 15, do: collector_power_loss, node: leader}
  - {id: follower, at: 175, do: collector_wipe, node: follower}
  - {id: third, at: 195, for: 20, do: partition, agents: {pod: 1}}

  # Five bursts of congestion a second.
  - {id: burst, for: 0.01, do: congest, load: 1.5, queue_ms: 0.5, ports: all, pick: 3, jitter: 1, repeat: {every: 1, times: 240}}
  - {id: surge, for: 0.05, do: congest, load: 1.1, queue_ms: 2, ports: all, pick: 2, jitter: 1, repeat: {every: 1, times: 240}}

  # A host in trouble every 10 s, and every clock wrong.
  - {id: clocks, do: clock_skew, spread_s: 30}
  - {id: kill, at: 1, for: 3, do: agent_kill, pick: 1, jitter: 5, repeat: {every: 40, times: 6}}
  - {id: pause, at: 11, for: 2, do: agent_pause, pick: 1, jitter: 5, repeat: {every: 40, times: 6}}
  - {id: overload, at: 21, for: 3, do: overload, pps: 20000, pick: 1, jitter: 5, repeat: {every: 40, times: 6}}
  - {id: jump, at: 31, do: clock_jump, by_s: -20, pick: 1, jitter: 5, repeat: {every: 40, times: 6}}

  # A drain or a dead cable every 10 s.
  - {id: drain, at: 1, for: 15, do: drain, ports: [{tier: tor-up}, {tier: agg-up}], pick: 1, jitter: 5, repeat: {every: 20, times: 12}}
  - {id: cable, at: 11, for: 9, do: link_down, converge_ms: 200, ports: [{tier: tor-up}, {tier: agg-up}], pick: 1, jitter: 5, repeat: {every: 20, times: 12}}
