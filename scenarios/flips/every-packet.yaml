name: every-packet
purpose: A port that flips every packet is counted exactly, and hides no floor fault.
seed: 33
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: all, at: 1, for: 5, do: flip, rate: 1, offset: 20, bit: 2, expect: found, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}}
  - {id: floor, at: 3, for: 2, do: drop, rate: 0.0003, port: {tier: agg-up, pod: 1, agg: 0, uplink: 1, direction: up}}
