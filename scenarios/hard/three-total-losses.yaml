name: three-total-losses
purpose: A dead leaf, a black hole and a dead cable begin within a second, and take each other's traces.
seed: 711
topology: {hosts: [[[4], [6, 3]]], ecmp: 4, agg_uplinks: 4}
reply_address: loopback
background: 3e-5
events:
  - {id: leaf, at: 12, for: 5, do: drop, rate: 1, switch: tor-0-1-1}
  - {id: hole, at: 12.4, for: 8, do: blackhole, switch: spine-0-0-2, to: {pod: 1, rack: 0}}
  - {id: cable, at: 12.7, for: 8, do: link_down, converge_ms: 3000, rehash: resilient, port: {tier: agg-up, pod: 1, agg: 2, uplink: 3}}
