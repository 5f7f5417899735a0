name: one-at-a-time
purpose: >
  64 floor faults, one after the other, on every tier and in both directions, with 16-way ECMP,
  clocks up to 30 s apart, and the collectors' leader killed in the middle.
seed: 2
topology: {hosts: [[[10, 8], [9, 7]], [[8, 8], [10, 4]]], agents: 64, ecmp: 16, agg_uplinks: 2, spine_uplinks: 2}
collectors: 3
events:
  - {id: clocks, do: clock_skew, spread_s: 30}
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, ports: all, pick: 1, repeat: {every: 3, times: 64}}
  - {id: leader, at: 97, for: 8, do: collector_kill, node: leader}
