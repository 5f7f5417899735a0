name: agent-partitions
purpose: Agents that are cut off keep their reports through a crash, and lost acknowledgements repeat none.
seed: 71
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: cut, at: 1, for: 14, do: partition, agents: {pod: 0, rack: 0}}
  - {id: late, at: 2, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: down}}
  - {id: crash, at: 9, for: 1, do: agent_kill, agents: {pod: 0, rack: 0, host: [0, 1]}}
  - {id: acks, at: 1, for: 10, do: partition, lose: acks, agents: {pod: 1, rack: 1}}
  - {id: resent, at: 2, for: 3, do: drop, rate: 0.001, port: {tier: tor-up, pod: 1, rack: 1, uplink: 1, direction: down}}
  - {id: shared, at: 5, for: 2, do: drop, rate: 0.0003, port: {tier: agg-up, pod: 1, agg: 0, uplink: 0, direction: up}}
