name: precise-500-agents
purpose: 500 agents hold the precise profile, and place 20 floor faults within 50 ms. It needs 32 cores.
seed: 97
topology:
  hosts:
    - - [28, 24, 24, 22, 22, 20, 20, 20, 20]
      - [28, 28, 22, 22, 20, 20, 18, 18]
      - [18, 18, 16, 16, 16, 16, 12, 12]
  agents: 500
  ecmp: 16
  agg_uplinks: 4
profile: precise
events:
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, ports: all, pick: 2, jitter: 1, repeat: {every: 1.5, times: 10}}
