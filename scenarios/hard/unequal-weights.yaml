name: unequal-weights
purpose: One uplink has a quarter of its siblings' weight. Faults on it and beside it are named.
seed: 719
topology: {hosts: [[[4, 4], [4, 3], [3]]], ecmp: 3, agg_uplinks: 2}
weights: [{ports: {tier: tor-up, pod: 0, rack: 0, uplink: 2, direction: up}, weight: 0.25}]
events:
  - {id: light, at: 5, for: 8, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 2, direction: up}}
  - {id: sibling, at: 17, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: up}}
