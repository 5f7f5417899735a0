name: floor-faults-in-series
purpose: Two floor faults in series, beside a flapping cable, are not taken for one on the link between them.
seed: 714
topology: {hosts: [[[4, 12, 3], [5], [3, 6]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: heavy, at: 4, for: 8, do: drop, rate: 0.6, port: {tier: host, pod: 0, rack: 2, host: 1, direction: up}}
  - {id: host, at: 8, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 1, rack: 0, host: 4, direction: down}}
  - {id: spine, at: 8.3, for: 2, do: drop, rate: 0.0003, port: {tier: agg-up, pod: 1, agg: 0, uplink: 1, direction: down}}
  - {id: flaps, at: 8.5, for: 1.5, repeat: {every: 3, times: 3}, do: link_down, converge_ms: 50, rehash: resilient, port: {tier: tor-up, pod: 1, rack: 0, uplink: 1}}
