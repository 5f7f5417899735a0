name: late-and-twice
purpose: Duplicates, reordering across windows and delay of up to 2 s are not loss, and hide none.
seed: 21
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: twice, at: 1, for: 6, do: duplicate, rate: 0.05, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: up}}
  - {id: reorder, at: 1, for: 6, do: reorder, rate: 0.02, hold_ms: 300, port: {tier: agg-up, pod: 1, agg: 1, uplink: 0, direction: down}}
  - {id: jitter, at: 1, for: 6, do: delay, ms: 20, jitter_ms: 60, port: {tier: host, pod: 2, rack: 0, host: 0, direction: down}}
  - {id: slow, at: 2, for: 4, do: delay, ms: 1900, port: {tier: tor-up, pod: 1, rack: 1, uplink: 2, direction: up}}
  - {id: slow-host, at: 8, for: 3, do: delay, ms: 1500, port: {tier: host, pod: 0, rack: 1, host: 0, direction: up}}
  - {id: floor, at: 3, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: up}}
