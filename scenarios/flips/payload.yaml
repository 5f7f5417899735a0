name: payload
purpose: Flips all over the payload, the probe's own header included, in every mode.
seed: 31
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: first, at: 1, for: 2, do: flip, rate: 0.0005, offset: 0, bit: 0, expect: found, port: {tier: tor-up, pod: 0, rack: 0, uplink: 0, direction: up}}
  - {id: header, at: 1, for: 2, do: flip, rate: 0.0005, offset: 17, bit: 7, checksum: recomputed, expect: found, port: {tier: agg-up, pod: 1, agg: 1, uplink: 0, direction: down}}
  - {id: last, at: 1, for: 2, do: flip, rate: 0.0005, offset: -1, bit: 4, expect: found, port: {tier: host, pod: 2, rack: 0, host: 0, direction: down}}
  - {id: stuck0, at: 4, for: 2, do: flip, rate: 0.001, offset: 60, bit: 2, mode: stuck0, expect: found, port: {tier: tor-up, pod: 1, rack: 1, uplink: 2, direction: down}}
  - {id: stuck1, at: 4, for: 2, do: flip, rate: 0.001, offset: 61, bit: 5, mode: stuck1, checksum: recomputed, expect: found, port: {tier: host, pod: 0, rack: 1, host: 1, direction: up}}
  - {id: pair, at: 4, for: 2, do: flip, rate: 0.002, offsets: [52, 58], bit: 1, mode: neutral_pair, expect: found, port: {tier: agg-up, pod: 2, agg: 3, uplink: 1, direction: up}}
  - {id: several, at: 7, for: 2, do: flip, rate: 0.0005, offsets: [3, 30, 63], bit: 6, expect: found, port: {tier: tor-up, pod: 2, rack: 1, uplink: 1, direction: up}}
  - {id: far, at: 7, for: 3, do: flip, rate: 0.05, offset: 1400, bit: 3, expect: found, port: {tier: agg-up, pod: 0, agg: 2, uplink: 0, direction: up}}
  - {id: single, at: 8, for: 2, do: flip, count: 1, offset: 40, bit: 0, port: {tier: tor-up, pod: 1, rack: 0, uplink: 3, direction: up}}
