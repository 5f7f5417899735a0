name: ipv6
purpose: Floor faults, a flip and an overloaded host over IPv6.
seed: 64
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
family: ipv6
events:
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, ports: all, pick: 3, jitter: 1, repeat: {every: 2, times: 2}}
  - {id: flip, at: 2, for: 2, do: flip, rate: 0.0005, offset: 50, bit: 3, expect: found, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: down}}
  - {id: overload, at: 2, for: 2, do: overload, cause: overload, agent: {pod: 1, rack: 1, host: 0}}
