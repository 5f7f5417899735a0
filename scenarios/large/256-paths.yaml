name: 256-paths
purpose: Every one of 256 paths between each two racks is probed in every minute.
seed: 94
topology: {hosts: [[[12, 12], [12, 12], [12, 12]]], ecmp: 16, agg_uplinks: 16}
duration: 61
require_coverage: true
events:
  - {id: floor, at: 5, for: 2, do: drop, rate: 0.0003, ports: {tier: agg-up}, pick: 2, repeat: {every: 10, times: 5}}
