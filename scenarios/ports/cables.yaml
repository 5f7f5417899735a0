name: cables
purpose: A cable that goes down or flaps and is routed around is one warning at most. A host's only cable pages.
seed: 64
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: down, at: 1, for: 8, do: link_down, converge_ms: 1500, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1}}
  - {id: flaps, at: 11, for: 1.5, repeat: {every: 3, times: 4}, do: link_down, converge_ms: 200, port: {tier: agg-up, pod: 1, agg: 2, uplink: 0}}
  - {id: host, at: 24, for: 4, do: link_down, port: {tier: host, pod: 2, rack: 0, host: 1}}
