name: bursts-on-a-slower-path
purpose: Bursts of silent loss page, although the path has become slower too.
seed: 703
topology: {hosts: [[[3, 3], [3, 3], [3]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: slower, at: 3, for: 14, do: delay, ms: 4, jitter_ms: 1, port: {tier: tor-up, pod: 1, rack: 0, uplink: 2, direction: up}}
  - {id: bursts, at: 3, for: 14, do: drop, rate: 0.2, burst: {on_ms: 5, off_ms: 100}, port: {tier: tor-up, pod: 1, rack: 0, uplink: 2, direction: up}}
