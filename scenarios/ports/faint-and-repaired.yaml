name: faint-and-repaired
purpose: A loss of 0.001% is found by adding up evidence, and a finding closes after its repair.
seed: 51
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
duration: 100
events:
  - {id: repaired, at: 1, for: 2, do: drop, rate: 0.001, closes: true, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: up}}
  - {id: faint, at: 1, do: drop, rate: 0.00001, expect: found, within: 100, port: {tier: agg-up, pod: 1, agg: 1, uplink: 0, direction: up}}
