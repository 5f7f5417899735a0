name: dual-homed
purpose: Hosts with a link to each of two ToRs.
seed: 65
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2, dual_homed: true}
events:
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, ports: all, pick: 3, jitter: 1, repeat: {every: 2, times: 2}}
