name: stale-topology
purpose: A topology file with two hosts in each other's racks, and a cable missing, is noticed and convicts nobody.
seed: 50
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
duration: 15
stale_topology:
  swapped: [{tier: host, pod: 0, rack: 0, host: 0}, {tier: host, pod: 1, rack: 0, host: 0}]
  unlisted: {tier: agg-up, pod: 2, agg: 1, uplink: 1}
events:
  - {id: unlisted, at: 3, for: 3, do: drop, rate: 0.0002, port: {tier: agg-up, pod: 2, agg: 1, uplink: 1, direction: up}}
  - {id: moved, at: 8, for: 3, do: drop, rate: 0.0002, port: {tier: host, pod: 0, rack: 0, host: 0, direction: up}}
