name: join-leave
purpose: Agents join and leave, and then a pod restarts host by host, beside floor faults.
seed: 15
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
duration: 20
events:
  - {id: join, at: 3, do: agent_join, agents: {pod: 0, rack: 0, host: [0, 1]}}
  - {id: leave, at: 2, do: agent_stop, agent: {pod: 0, rack: 1, host: 0}}
  - {id: rolling, at: 6, for: 0.5, do: agent_stop, agents: {pod: 1}, stagger: 1.5}
  - {id: floor, at: 3, for: 2, do: drop, rate: 0.0003, ports: {tier: [tor-up, agg-up]}, pick: 1, repeat: {every: 4, times: 4}}
