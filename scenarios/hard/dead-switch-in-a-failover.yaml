name: dead-switch-in-a-failover
purpose: A switch dies beside a flapping cable and a lossy port, just after a failover.
seed: 708
topology: {hosts: [[[8, 12], [5]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: flaps, at: 3, for: 1.5, repeat: {every: 3, times: 3}, do: link_down, converge_ms: 50, rehash: resilient, port: {tier: agg-up, pod: 0, agg: 1, uplink: 0}}
  - {id: leader, at: 5, for: 5, do: collector_partition, node: leader}
  - {id: lossy, at: 7.4, for: 4, do: drop, rate: 0.003, port: {tier: agg-up, pod: 1, agg: 1, uplink: 1, direction: up}}
  - {id: dead, at: 8.1, for: 5, do: drop, rate: 1, switch: agg-0-1-3}
  - {id: rack, at: 10.2, for: 1, do: agent_stop, agents: {pod: 0, rack: 1}}
