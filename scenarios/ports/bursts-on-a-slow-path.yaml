name: bursts-on-a-slow-path
purpose: Bursts of silent loss page, although their path is as slow as a full queue, or their hosts are busy with them.
seed: 64
topology: {hosts: [[[3, 3], [3, 3], [3, 3]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: slow, at: 3, for: 10, do: delay, ms: 3, port: {tier: tor-up, pod: 0, rack: 1, uplink: 1, direction: up}}
  - {id: slowed, at: 3, for: 10, do: drop, rate: 0.2, burst: {on_ms: 5, off_ms: 100}, port: {tier: tor-up, pod: 0, rack: 1, uplink: 1, direction: up}}
  - {id: uneven, at: 3, for: 10, do: delay, ms: 8, jitter_ms: 4, port: {tier: tor-up, pod: 1, rack: 1, uplink: 2, direction: up}}
  - {id: unevenly-slowed, at: 3, for: 10, do: drop, rate: 0.05, burst: {on_ms: 30, off_ms: 270}, port: {tier: tor-up, pod: 1, rack: 1, uplink: 2, direction: up}}
  - {id: own-link, at: 4, for: 8, do: drop, rate: 0.04, burst: {on_ms: 40, off_ms: 210}, port: {tier: host, pod: 2, rack: 0, host: 1, direction: up}}
