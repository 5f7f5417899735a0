name: 1000-dead-spine
purpose: A dead spine among 1,000 agents gives one finding, and hides no floor fault elsewhere. It needs 32 cores.
seed: 93
topology:
  hosts:
    - - [32, 30, 28, 26, 24, 24, 22, 20, 20, 20, 18, 18, 16, 16, 12, 8, 6]
      - [30, 28, 26, 24, 24, 22, 22, 20, 20, 20, 18, 18, 16, 14, 12, 10, 6]
      - [32, 28, 26, 24, 24, 22, 20, 20, 20, 20, 18, 18, 16, 16, 12, 10, 4]
  agents: 1000
  ecmp: 16
  agg_uplinks: 4
events:
  - {id: spine, at: 2, for: 15, do: drop, rate: 1, switch: spine-0-5-2}
  - {id: floor, at: 4, for: 2, do: drop, rate: 0.0003, ports: {tier: tor-up, uplink: [0, 9]}, pick: 2, repeat: {every: 4, times: 3}}
