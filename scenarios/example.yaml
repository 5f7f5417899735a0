name: example
purpose: One quiet uplink, beside a paused host.
seed: 7
topology: {hosts: [[[8, 8], [8, 6], [8, 2]]], ecmp: 16, agg_uplinks: 2}
collectors: 3
duration: 40
events:
  - {id: a, at: 10, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 1, rack: 0, uplink: 7, direction: up}}
  - {id: b, at: 11, for: 5, do: agent_pause, agents: {pod: 2, rack: 0, host: 3}}
