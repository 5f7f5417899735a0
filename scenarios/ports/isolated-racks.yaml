name: isolated-racks
purpose: All of a ToR's uplinks dead one way, so that no gap shows. The hosts of the larger rack report no silence either.
seed: 5
topology: {hosts: [[[14, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: in, at: 1, for: 10, do: drop, rate: 1, within: 9.5, ports: {tier: tor-up, pod: 0, rack: 0, direction: down}}
  - {id: out, at: 16, for: 10, do: drop, rate: 1, within: 9.5, ports: {tier: tor-up, pod: 1, rack: 0, direction: up}}
