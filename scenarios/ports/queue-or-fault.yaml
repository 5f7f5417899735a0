name: queue-or-fault
purpose: Queues of several loads and depths page nobody. Bursts of silent loss page, with or without a queue.
seed: 63
topology: {hosts: [[[3, 3], [3, 3], [3, 3], [3, 3]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: light, at: 3, for: 14, do: congest, load: 0.6, queue_ms: 5, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}}
  - {id: shallow, at: 3, for: 14, do: congest, load: 0.8, queue_ms: 2, port: {tier: tor-up, pod: 1, rack: 0, uplink: 2, direction: up}}
  - {id: standing, at: 3, for: 14, do: congest, load: 1.2, queue_ms: 5, port: {tier: host, pod: 2, rack: 0, host: 0, direction: down}}
  - {id: deep, at: 3, for: 14, do: congest, load: 1, queue_ms: 15, port: {tier: tor-up, pod: 3, rack: 0, uplink: 0, direction: down}}
  - {id: bursts, at: 3, for: 14, do: drop, rate: 0.2, burst: {on_ms: 5, off_ms: 100}, port: {tier: tor-up, pod: 0, rack: 1, uplink: 3, direction: up}}
  - {id: busy, at: 3, for: 14, do: congest, load: 0.6, queue_ms: 5, port: {tier: host, pod: 1, rack: 1, host: 1, direction: up}}
  - {id: bursts-too, at: 8, for: 6, do: drop, rate: 0.2, burst: {on_ms: 5, off_ms: 100}, port: {tier: host, pod: 1, rack: 1, host: 1, direction: up}}
  - {id: busy-too, at: 3, for: 14, do: congest, load: 0.7, queue_ms: 5, port: {tier: host, pod: 3, rack: 1, host: 1, direction: down}}
  - {id: faint, at: 8, for: 4, do: drop, rate: 0.0003, port: {tier: host, pod: 3, rack: 1, host: 1, direction: down}}
