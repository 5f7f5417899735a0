name: dead-switch-cut-off-pods
purpose: A dead spine is one finding, although two pods report late.
seed: 47
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: dead, at: 1, for: 5, do: drop, rate: 1, switch: spine-0-1-0}
  - {id: cut, at: 2.5, for: 2.5, do: partition, agents: {pod: [0, 1]}}
