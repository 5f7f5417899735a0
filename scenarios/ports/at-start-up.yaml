name: at-start-up
purpose: Faults that are there before the agents are.
seed: 46
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
duration: 8
events:
  - {id: floor, before_start: true, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: down}}
  - {id: hole, before_start: true, do: drop, rate: 1, port: {tier: agg-up, pod: 1, agg: 2, uplink: 1, direction: up}}
  - {id: flips, before_start: true, do: flip, rate: 0.0003, offset: 33, bit: 1, expect: found, port: {tier: host, pod: 2, rack: 0, host: 1, direction: up}}
