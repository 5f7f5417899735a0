name: 1000-coverage-256
purpose: 1,000 agents probe every pair, and each of 256 paths between pods, in a minute. It needs 32 cores.
seed: 96
topology:
  hosts:
    - - [32, 30, 28, 26, 24, 24, 22, 20, 20, 20, 18, 18, 16, 16, 12, 8, 6]
      - [30, 28, 26, 24, 24, 22, 22, 20, 20, 20, 18, 18, 16, 14, 12, 10, 6]
      - [32, 28, 26, 24, 24, 22, 20, 20, 20, 20, 18, 18, 16, 16, 12, 10, 4]
  agents: 1000
  ecmp: 16
  agg_uplinks: 16
duration: 61
require_coverage: true
