name: reboots
purpose: A switch that reboots and is routed around is one warning, for that switch.
seed: 718
topology: {hosts: [[[3, 3], [3, 2], [2, 3]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: spine, at: 3, for: 8, do: link_down, converge_ms: 600, switch: spine-0-2-1}
  - {id: agg, at: 16, for: 8, do: link_down, converge_ms: 1500, rehash: resilient, switch: agg-0-1-0}
