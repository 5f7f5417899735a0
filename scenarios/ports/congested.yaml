name: congested
purpose: Full queues page nobody, but a silent fault on a congested port does.
seed: 62
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: uplink, at: 1, for: 8, do: congest, load: 0.8, queue_ms: 10, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}}
  - {id: incast, at: 1, for: 8, do: congest, load: 1.1, queue_ms: 5, port: {tier: host, pod: 1, rack: 0, host: 0, direction: down}}
  - {id: busy, at: 12, for: 10, do: congest, load: 0.6, queue_ms: 10, port: {tier: agg-up, pod: 2, agg: 2, uplink: 0, direction: up}}
  - {id: silent, at: 14, for: 6, do: drop, rate: 0.003, port: {tier: agg-up, pod: 2, agg: 2, uplink: 0, direction: up}}
