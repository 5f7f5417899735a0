name: bursty-flapping
purpose: A bursty fault and a flapping one give one finding each.
seed: 45
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: bursty, at: 1, for: 12, do: drop, rate: 0.02, burst: {on_ms: 30, off_ms: 270}, expect: found, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: up}}
  - {id: flapping, at: 1, for: 2, do: drop, rate: 0.001, repeat: {every: 6, times: 4}, port: {tier: agg-up, pod: 1, agg: 1, uplink: 1, direction: down}}
