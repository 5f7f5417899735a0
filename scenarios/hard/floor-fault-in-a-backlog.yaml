name: floor-fault-in-a-backlog
purpose: A floor fault whose reports wait in the spools for 30 s must not pass for the baseline.
seed: 505
duration: 70
topology: {hosts: [[[3, 3], [3, 3]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: f, at: 8, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 1, rack: 0, uplink: 2, direction: up}}
  - {at: 9, for: 30, do: partition}
  - {at: 9.5, for: 2, do: collector_kill, node: leader}
