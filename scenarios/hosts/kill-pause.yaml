name: kill-pause
purpose: Kills, a restart on an empty disk, a crash loop and pauses, with a floor fault in the same rack.
seed: 11
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: kill, at: 1, for: 4, do: agent_kill, agent: {pod: 0, rack: 0, host: 0}}
  - {id: empty, at: 2, for: 3, do: agent_kill, empty_disk: true, agent: {pod: 1, rack: 0, host: 1}}
  - {id: loop, at: 1, for: 0.5, do: agent_kill, agent: {pod: 2, rack: 0, host: 0}, repeat: {every: 2, times: 5}}
  - {id: short, at: 3, for: 0.3, do: agent_pause, cause: paused, agent: {pod: 0, rack: 1, host: 2}}
  - {id: long, at: 2, for: 8, do: agent_pause, cause: paused, agent: {pod: 0, rack: 0, host: 1}}
  - {id: dead, at: 6, do: agent_kill, agent: {pod: 1, rack: 1, host: 0}}
  - {id: uplink, at: 3, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: down}}
  - {id: neighbour, at: 3, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 0, rack: 0, host: 2, direction: up}}
duration: 12
