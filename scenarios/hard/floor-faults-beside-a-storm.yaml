name: floor-faults-beside-a-storm
purpose: A lossy switch makes a storm of hits. The floor faults beside it still get their traces.
seed: 704
topology: {hosts: [[[2, 4]]], ecmp: 8}
hash: strong
reply_address: loopback
events:
  - {id: storm, at: 2, for: 6, do: drop, rate: 0.002, switch: agg-0-0-3}
  - {id: out, at: 3.2, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 0, rack: 1, host: 3, direction: up}}
  - {id: in, at: 5.4, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 0, rack: 1, host: 0, direction: down}}
