name: overload
purpose: Receivers whose buffers really overflow, one by one and then a whole rack, beside floor faults.
seed: 13
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: full, at: 1, for: 4, do: overload, pps: 20000, cause: overload, agent: {pod: 0, rack: 0, host: 0}}
  - {id: flood, at: 1, for: 3, do: overload, pps: 100000, cause: overload, agent: {pod: 1, rack: 0, host: 0}}
  - {id: partial, at: 1, for: 8, do: overload, pps: 20000, share: 0.2, cause: overload, agent: {pod: 2, rack: 0, host: 1}}
  - {id: rack, at: 7, for: 4, do: overload, pps: 20000, cause: overload, agents: {pod: 0, rack: 1}}
  - {id: same-rack, at: 2, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 2, direction: down}}
  - {id: same-pod, at: 8, for: 2, do: drop, rate: 0.0003, port: {tier: agg-up, pod: 0, agg: 1, uplink: 0, direction: down}}
