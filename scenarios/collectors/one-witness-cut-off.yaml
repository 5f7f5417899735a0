name: one-witness-cut-off
purpose: While one of a rack's two hosts cannot report, a fault above them is not put on the other's link.
seed: 76
topology: {hosts: [[[2, 2, 2]]], ecmp: 2}
events:
  - {id: cut, at: 0.5, for: 6, do: partition, agent: {pod: 0, rack: 2, host: 0}}
  - {id: above, at: 0.5, for: 2, do: drop, rate: 0.001, port: {tier: tor-up, pod: 0, rack: 2, uplink: 0, direction: down}}
  - {id: busy, at: 0.5, for: 2, do: overload, cause: overload, agent: {pod: 0, rack: 0, host: 0}}
  - {id: shaped, at: 0.5, for: 2, do: shaper, agent: {pod: 0, rack: 1, host: 0}}
