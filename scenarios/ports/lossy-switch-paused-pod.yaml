name: lossy-switch-paused-pod
purpose: A spine that drops 1% is one finding, although a pod that saw it is paused before it can report.
seed: 47
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: fault, at: 1, for: 5, do: drop, rate: 0.01, switch: spine-0-1-0}
  - {id: pause, at: 2.8, for: 1.5, do: agent_pause, agents: {pod: 1}}
