name: large-packets
purpose: Ports that drop only large packets.
seed: 44
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: all, at: 1, for: 2, do: drop, rate: 1, min_bytes: 1400, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}}
  - {id: some, at: 5, for: 3, do: drop, rate: 0.05, min_bytes: 1000, port: {tier: agg-up, pod: 1, agg: 0, uplink: 0, direction: down}}
