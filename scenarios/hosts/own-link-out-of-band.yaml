name: own-link-out-of-band
purpose: Faults on hosts' own links in both directions, from the floor to total loss, with control traffic out-of-band.
seed: 16
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
control: out-of-band
events:
  - {id: floor-up, at: 1, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 0, rack: 0, host: 0, direction: up}}
  - {id: floor-down, at: 1, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 1, rack: 0, host: 1, direction: down}}
  - {id: heavy, at: 2, for: 2, do: drop, rate: 0.3, port: {tier: host, pod: 1, rack: 1, host: 0, direction: up}}
  - {id: total-up, at: 6, for: 2, do: drop, rate: 1, port: {tier: host, pod: 0, rack: 1, host: 2, direction: up}}
  - {id: total-down, at: 10, for: 2, do: drop, rate: 1, port: {tier: host, pod: 1, rack: 1, host: 3, direction: down}}
