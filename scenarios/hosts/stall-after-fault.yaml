name: stall-after-fault
purpose: Every receiver of a floor fault stalls until its ring overflows, before it has waited out the late probes.
seed: 21
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: cable, at: 1, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 1, rack: 0, host: 0, direction: down}}
  - {id: pause, at: 3.1, for: 3, do: agent_pause, agent: {pod: 1, rack: 0, host: 0}}
  - {id: uplink, at: 8, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: down}}
  - {id: rack, at: 10.1, for: 3, do: agent_pause, agents: {pod: 0, rack: 1}}
