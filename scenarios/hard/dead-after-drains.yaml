name: dead-after-drains
purpose: A drained uplink comes back dead one way, and later a drained switch comes back dead. Surveys from the drains must not lead to their siblings.
seed: 5
topology: {hosts: [[[2, 2], [2, 2], [2]]], ecmp: 2}
events:
  - {id: drain, at: 3, for: 25, do: drain, port: {tier: tor-up, pod: 1, rack: 1, uplink: 1}}
  - {id: link, at: 27.9, for: 8, do: drop, rate: 1, port: {tier: tor-up, pod: 1, rack: 1, uplink: 1, direction: up}}
  - {id: reboot, at: 30, for: 25, do: drain, switch: agg-0-0-0}
  - {id: switch, at: 54.9, for: 16, do: drop, rate: 1, switch: agg-0-0-0}
