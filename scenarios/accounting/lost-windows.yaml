name: lost-windows
purpose: Lost summaries and lost runs of windows invent no loss elsewhere.
seed: 23
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: half, at: 1, for: 3, do: drop, rate: 0.5, port: {tier: agg-up, pod: 0, agg: 0, uplink: 1, direction: up}}
  - {id: runs, at: 6, for: 6, do: drop, rate: 1, burst: {on_ms: 300, off_ms: 300}, port: {tier: tor-up, pod: 1, rack: 0, uplink: 3, direction: down}}
