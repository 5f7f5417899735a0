name: whole-switch
purpose: A dead spine, and then an aggregation switch that drops 1%, give one finding each.
seed: 47
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: dead, at: 1, for: 5, do: drop, rate: 1, switch: spine-0-1-0}
  - {id: lossy, at: 11, for: 4, do: drop, rate: 0.01, switch: agg-0-0-3}
