name: dead-switch-tor-hosts-down
purpose: A dead ToR is one finding, although two of its hosts are down. The second outage is too short for a silence.
seed: 9130
topology: {hosts: [[[6, 6], [6, 5], [5, 4]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: long, at: 1, for: 10, do: drop, rate: 1, switch: tor-0-1-0}
  - {id: kill, at: 2, for: 5, do: agent_kill, agent: {pod: 1, rack: 0, host: 0}}
  - {id: pause, at: 3, for: 5, do: agent_pause, agent: {pod: 1, rack: 0, host: 1}}
  - {id: short, at: 16, for: 4, do: drop, rate: 1, switch: tor-0-0-1}
  - {id: kill-briefly, at: 17, for: 2, do: agent_kill, agent: {pod: 0, rack: 1, host: 0}}
  - {id: pause-briefly, at: 17, for: 2, do: agent_pause, agent: {pod: 0, rack: 1, host: 1}}
