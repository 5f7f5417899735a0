name: power-loss
purpose: The leader, and then every node at once, loses power while reports pour in.
seed: 74
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: load, at: 1, for: 14, do: drop, rate: 0.01, port: {tier: agg-up, pod: 0, agg: 0, uplink: 0, direction: up}}
  - {id: floor, at: 4, for: 2, do: drop, rate: 0.0003, ports: {tier: tor-up, uplink: 1}, pick: 1, repeat: {every: 4, times: 3}}
  - {id: leader, at: 5, for: 2, do: collector_power_loss, node: leader}
  - {id: all, at: 11, for: 1, do: collector_power_loss, node: all}
