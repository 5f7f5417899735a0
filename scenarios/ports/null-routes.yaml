name: null-routes
purpose: A switch on each tier discards the traffic for a rack, for a host, or for some address pairs.
seed: 61
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: rack-at-tor, at: 1, for: 6, do: blackhole, switch: tor-0-0-0, to: {pod: 1, rack: 0}}
  - {id: rack-at-spine, at: 10, for: 6, do: blackhole, switch: spine-0-1-0, to: {pod: 2, rack: 0}}
  - {id: host-at-agg, at: 19, for: 6, do: blackhole, switch: agg-0-1-2, to: {pod: 0, rack: 1, host: 2}}
  - {id: pairs-at-spine, at: 28, for: 6, do: blackhole, switch: spine-0-3-1, pair_share: 0.1}
