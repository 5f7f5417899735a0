name: reboots
purpose: A switch that reboots and is routed around is one warning, for that switch.
seed: 67
topology: {hosts: [[[3, 3], [3, 3], [3, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: spine, at: 3, for: 10, do: link_down, switch: spine-0-1-0, converge_ms: 1500}
  - {id: agg, at: 18, for: 10, do: link_down, switch: agg-0-1-2, converge_ms: 3500}
