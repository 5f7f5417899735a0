name: too-late
purpose: Probes that come after 4 s take back the loss that they were taken for.
seed: 22
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
duration: 15
events:
  - {id: held, at: 1, for: 2, do: reorder, rate: 0.002, hold_ms: 4000, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: up}}
