name: parallel-links
purpose: A fault on one of two cables between the same switches gives exactly those two.
seed: 49
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2, parallel: 2}
events:
  - {id: member, at: 1, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, member: 1, direction: up}}
  - {id: host, at: 1, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 1, rack: 1, host: 0, direction: down}}
