name: dead-port-on-a-noisy-start
purpose: A port dies while the baseline is still being learnt. The background of those seconds pages nobody.
seed: 701
topology: {hosts: [[[5, 3]]], ecmp: 8}
background: 3e-5
events:
  - {id: dead, at: 2.6, for: 2, do: drop, rate: 1, port: {tier: tor-up, pod: 0, rack: 0, uplink: 5, direction: down}}
