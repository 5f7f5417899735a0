name: cut-off-in-a-storm
purpose: Cut off in a storm.
seed: 5
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: cut, at: 1, for: 75, do: partition, agents: {}}
  - {id: storm, at: 2, for: 70, do: drop, rate: 0.05, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: down}}
  - {id: flips, at: 2, for: 70, do: flip, rate: 0.01, offset: 50, bit: 2, port: {tier: tor-up, pod: 0, rack: 0, uplink: 2, direction: down}}
  - {id: weak, at: 30, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: down}}
  - {id: crash, at: 68, for: 1, do: agent_kill, agents: {pod: 0, rack: 0, host: 0}}
