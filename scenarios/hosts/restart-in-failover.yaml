name: restart-in-failover
purpose: Agents restart on empty disks, or die for good, while there is no leader to notice. One that joins meanwhile is no restart.
seed: 17
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
duration: 30
events:
  - {id: kill, at: 2, for: 2, do: collector_kill, node: leader}
  - {id: first, at: 2, for: 0.5, do: agent_kill, empty_disk: true, cause: restarted, agents: {pod: 0, rack: 0, host: [0, 1]}}
  - {id: join, at: 2.2, do: agent_join, agent: {pod: 1, rack: 1, host: 3}}
  - {id: power, at: 7, for: 2, do: collector_power_loss, node: all}
  - {id: second, at: 7, for: 1, do: agent_kill, empty_disk: true, cause: restarted, agents: {pod: 1, rack: 0, host: [0, 1]}}
  - {id: again, at: 7, for: 1, do: agent_kill, empty_disk: true, cause: restarted, agent: {pod: 0, rack: 0, host: 0}}
  - {id: dead, at: 7, do: agent_kill, cause: silent, agent: {pod: 0, rack: 1, host: 2}}
  - {id: floor, at: 13, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: down}}
