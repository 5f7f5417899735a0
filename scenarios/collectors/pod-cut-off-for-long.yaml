name: pod-cut-off-for-long
purpose: A pod that is cut off for longer than a silent host stays in the plan goes on probing, and its faults are found over background loss.
seed: 83
topology: {hosts: [[[6, 5], [5, 6], [4, 5]]], ecmp: 4, agg_uplinks: 2}
background: 0.00001
duration: 72
events:
  - {id: cut, at: 8, for: 47, do: partition, agents: {pod: 1}}
  - {id: rack-up, at: 41, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 1, rack: 0, uplink: 3, direction: up}}
  - {id: host-down, at: 44, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 1, rack: 1, host: 4, direction: down}}
  - {id: pod-down, at: 47, for: 2, do: drop, rate: 0.0003, port: {tier: agg-up, pod: 1, agg: 1, uplink: 0, direction: down}}
  - {id: host-up, at: 50, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 1, rack: 0, host: 2, direction: up}}
