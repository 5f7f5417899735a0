name: siblings
purpose: Several links of one group that drop most or all of their probes at the same time.
seed: 5
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 4}
events:
  - {id: out, at: 1, for: 3, do: drop, rate: 1, ports: {tier: tor-up, pod: 0, rack: 0, uplink: [0, 1], direction: up}}
  - {id: in, at: 9, for: 3, do: drop, rate: 1, ports: {tier: tor-up, pod: 1, rack: 0, uplink: [0, 1], direction: down}}
  - {id: most, at: 17, for: 3, do: drop, rate: 0.8, ports: {tier: tor-up, pod: 2, rack: 0, uplink: [0, 1], direction: up}}
