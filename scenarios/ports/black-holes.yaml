name: black-holes
purpose: Ports that drop everything, or everything on a few five-tuples.
seed: 43
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: tor, at: 1, for: 2, do: drop, rate: 1, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}}
  - {id: spine, at: 7, for: 3, do: drop, rate: 1, port: {tier: agg-up, pod: 1, agg: 2, uplink: 0, direction: down}}
  - {id: few, at: 14, for: 5, do: drop, rate: 1, tuple_share: 0.02, port: {tier: tor-up, pod: 2, rack: 0, uplink: 3, direction: down}}
