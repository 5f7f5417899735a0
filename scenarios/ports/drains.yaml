name: drains
purpose: A drained link or switch is no finding, and a host's cable is still named with one of two uplinks drained.
seed: 63
topology: {hosts: [[[4, 4], [4, 4], [4, 2]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: link, at: 1, for: 12, do: drain, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0}}
  - {id: cable, at: 8, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 0, rack: 0, host: 1, direction: up}}
  - {id: spine, at: 15, for: 6, do: drain, rehash: resilient, switch: spine-0-1-0}
