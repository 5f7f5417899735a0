name: silent-switch
purpose: Faults next to a switch that never answers a trace.
seed: 62
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
silent_switches: [agg-0-0-1]
events:
  - {id: into, at: 1, for: 2, do: drop, rate: 0.0003, expect: shortlist, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}}
  - {id: beyond, at: 5, for: 2, do: drop, rate: 0.0003, port: {tier: agg-up, pod: 1, agg: 1, uplink: 0, direction: down}}
