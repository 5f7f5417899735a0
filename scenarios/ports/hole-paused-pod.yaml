name: hole-paused-pod
purpose: A black hole keeps its link, although half of its receivers are paused before they can report.
seed: 47
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: fault, at: 1, for: 5, do: drop, rate: 1, port: {tier: agg-up, pod: 2, agg: 1, uplink: 0, direction: up}}
  - {id: pause, at: 2.8, for: 1.5, do: agent_pause, agents: {pod: 1}}
