name: reordering-beside-real-loss
purpose: Links hold some probes up while other faults take a few on the same paths. Those must not pass for proof that the slow links lose probes.
seed: 24
topology: {hosts: [[[4, 3, 2], [3, 2, 2]]], ecmp: 8, agg_uplinks: 2}
events:
  - {id: uplink, at: 4, for: 8, do: reorder, rate: 0.01, hold_ms: 500, port: {tier: tor-up, pod: 0, rack: 0, uplink: 7, direction: up}}
  - {id: behind-it, at: 6.3, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 1, rack: 1, host: 0, direction: down}}
  - {id: sibling, at: 20, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 1, uplink: 3, direction: down}}
  - {id: downlink, at: 21.3, for: 2, do: reorder, rate: 0.0003, hold_ms: 500, port: {tier: tor-up, pod: 0, rack: 1, uplink: 1, direction: down}}
  - {id: dense, at: 30, for: 2, do: reorder, rate: 0.1, hold_ms: 1900, port: {tier: tor-up, pod: 1, rack: 0, uplink: 2, direction: up}}
  - {id: lossy, at: 31.4, for: 1.5, do: drop, rate: 0.05, port: {tier: agg-up, pod: 0, agg: 2, uplink: 0, direction: down}}
