name: 256-paths
purpose: Every one of 256 paths between each two racks is probed in every minute.
seed: 94
topology: {hosts: [[[6, 4], [6, 4]]], ecmp: 16, agg_uplinks: 16}
duration: 61
require_coverage: true
