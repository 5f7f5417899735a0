name: dual-stack
purpose: IPv4 and IPv6 at once, jumbo frames, and a fault that hits one class.
seed: 63
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2, mtu: 9000}
family: dual
classes: [0, 46]
events:
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, port: {tier: agg-up, pod: 0, agg: 0, uplink: 1, direction: up}}
  - {id: class, at: 1, for: 2, do: drop, rate: 0.002, dscp: 46, port: {tier: tor-up, pod: 1, rack: 0, uplink: 1, direction: up}}
  - {id: jumbo, at: 5, for: 2, do: drop, rate: 1, min_bytes: 1501, port: {tier: tor-up, pod: 1, rack: 1, uplink: 1, direction: down}}
  - {id: flip, at: 2, for: 2, do: flip, rate: 0.0005, offset: 50, bit: 3, expect: found, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: down}}
