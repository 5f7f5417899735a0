name: weak-beside-heavy
purpose: Floor faults next to, and behind, a port that drops a tenth.
seed: 42
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: heavy, at: 1, for: 8, do: drop, rate: 0.1, port: {tier: agg-up, pod: 0, agg: 0, uplink: 0, direction: up}}
  - {id: sibling, at: 2, for: 2, do: drop, rate: 0.0003, port: {tier: agg-up, pod: 0, agg: 0, uplink: 1, direction: up}}
  - {id: behind, at: 5, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 1, rack: 0, uplink: 0, direction: down}}
