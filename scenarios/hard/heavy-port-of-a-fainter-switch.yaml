name: heavy-port-of-a-fainter-switch
purpose: A switch loses a little on all of its ports, and one of them loses much. Each gets a finding.
seed: 720
topology: {hosts: [[[3, 3, 3], [3, 3]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: switch, at: 3, for: 6, do: drop, rate: 0.002, switch: agg-0-0-1}
  - {id: port, at: 4.5, for: 3, do: drop, rate: 0.6, port: {tier: tor-up, pod: 0, rack: 2, uplink: 1, direction: down}}
