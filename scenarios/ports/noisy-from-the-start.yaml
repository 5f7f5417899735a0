name: noisy-from-the-start
purpose: The background of a small fabric's first seconds pages nobody, although one switch carries most of the traffic.
seed: 65
topology: {hosts: [[[3, 6]]], ecmp: 8, agg_uplinks: 1}
reply_address: egress
background: 0.00004
events:
  - {id: fault, at: 8, for: 2, do: drop, rate: 0.003, port: {tier: host, pod: 0, rack: 1, host: 2, direction: down}}
