name: tuple-hole-on-a-noisy-fabric
purpose: A port takes a tenth of the five-tuples, and their traces too, so none of its hits has a whole path.
seed: 712
topology: {hosts: [[[8, 4], [3, 3]]], ecmp: 4, agg_uplinks: 4}
hash: xor
background: 3e-5
events:
  - {id: hole, at: 3, for: 6, do: drop, rate: 1, tuple_share: 0.1, port: {tier: tor-up, pod: 1, rack: 0, uplink: 1, direction: up}}
