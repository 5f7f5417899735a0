name: 700-quiet
purpose: The same as 1000-quiet, for a machine with 32 slower cores.
seed: 95
topology:
  hosts:
    - - [32, 28, 26, 24, 22, 20, 20, 18, 16, 14, 8, 6]
      - [30, 28, 24, 24, 22, 20, 20, 18, 16, 14, 10, 6]
      - [32, 28, 26, 24, 22, 20, 20, 18, 16, 14, 10, 4]
  agents: 700
  ecmp: 16
  agg_uplinks: 4
duration: 15
