name: reroutes
purpose: Routes move before, during and after a fault. The healthy sibling that takes the traffic is not blamed.
seed: 48
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
duration: 24
events:
  - {id: down-before, at: 1, for: 8, do: link_down, converge_ms: 200, rehash: modulo, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: up}}
  - {id: before, at: 4, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}}
  - {id: during, at: 12, for: 4, do: drop, rate: 0.0003, expect: shortlist, port: {tier: tor-up, pod: 1, rack: 0, uplink: 1, direction: up}}
  - {id: down-during, at: 13, do: link_down, converge_ms: 100, rehash: modulo, port: {tier: tor-up, pod: 1, rack: 0, uplink: 2, direction: up}}
  - {id: after, at: 19, for: 2, do: drop, rate: 0.001, expect: shortlist, port: {tier: agg-up, pod: 2, agg: 0, uplink: 0, direction: up}}
  - {id: down-after, at: 21, do: link_down, converge_ms: 50, rehash: resilient, port: {tier: agg-up, pod: 2, agg: 0, uplink: 0, direction: up}}
