name: no-offloads
purpose: Without segmentation and checksum offloads the agent is still right.
seed: 66
topology: {hosts: [[[3, 3]]], ecmp: 2}
no_offloads: true
events:
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}}
  - {id: flip, at: 2, for: 2, do: flip, rate: 0.0005, offset: 50, bit: 3, expect: found, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: down}}
