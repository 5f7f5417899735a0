name: single
purpose: A single collector is killed in the middle of a fault.
seed: 75
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
collectors: 1
events:
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: up}}
  - {id: kill, at: 3.5, for: 3, do: collector_kill, node: 0}
