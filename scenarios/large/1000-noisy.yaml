name: 1000-noisy
purpose: 1,000 agents and five collectors, with a background of 1e-5, two standing faults and 100 floor faults. It needs 32 cores.
seed: 94
topology:
  hosts:
    - - [32, 30, 28, 26, 24, 24, 22, 20, 20, 20, 18, 18, 16, 16, 12, 8, 6]
      - [30, 28, 26, 24, 24, 22, 22, 20, 20, 20, 18, 18, 16, 14, 12, 10, 6]
      - [32, 28, 26, 24, 24, 22, 20, 20, 20, 20, 18, 18, 16, 16, 12, 10, 4]
  agents: 1000
  ecmp: 16
  agg_uplinks: 4
collectors: 5
background: 0.00001
duration: 75
tolerance: {misses: 1}
events:
  - {id: standing, before_start: true, do: drop, rate: 0.001, port: {tier: tor-up, pod: 0, rack: 3, uplink: 5, direction: up}}
  - {id: heavy, before_start: true, do: drop, rate: 0.01, port: {tier: agg-up, pod: 1, agg: 9, uplink: 2, direction: down}}
  - {id: clocks, do: clock_skew, spread_s: 30}
  - {id: floor, at: 20, for: 2, do: drop, rate: 0.0003, ports: all, pick: 4, jitter: 2, repeat: {every: 2, times: 25}}
