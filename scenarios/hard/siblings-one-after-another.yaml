name: siblings-one-after-another
purpose: Floor faults on two siblings, seconds apart and across a failover, do not pass for a trickle on the link after them.
seed: 715
topology: {hosts: [[[3, 3], [2, 4], [4]]], ecmp: 6, agg_uplinks: 2}
reply_address: loopback
events:
  - {id: one, at: 5, for: 2, do: drop, rate: 0.0003, port: {tier: agg-up, pod: 2, agg: 1, uplink: 1, direction: down}}
  - {id: leader, at: 5.2, for: 5, do: collector_partition, node: leader}
  - {id: large, at: 9, for: 6, do: drop, rate: 1, min_bytes: 1400, port: {tier: host, pod: 0, rack: 1, host: 2, direction: up}}
  - {id: other, at: 10.7, for: 2, do: drop, rate: 0.0003, port: {tier: agg-up, pod: 2, agg: 1, uplink: 0, direction: down}}
