name: clocks
purpose: Clocks 30 s apart that drift and jump both ways, also in the middle of a fault.
seed: 12
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
duration: 25
events:
  - {id: apart, do: clock_skew, spread_s: 30}
  - {id: drift, do: clock_skew, drift_ppm: 2000, cause: clock_drift, agent: {pod: 0, rack: 0, host: 3}}
  - {id: slow, do: clock_skew, drift_ppm: -100, agents: {pod: 1}}
  - {id: forward, at: 2, do: clock_jump, by_s: 30, cause: clock_jump, agents: {pod: 0, rack: 1, host: [0, 1]}}
  - {id: back, at: 3, do: clock_jump, by_s: -30, cause: clock_jump, agent: {pod: 1, rack: 0, host: 0}}
  - {id: during, at: 1, for: 3, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: down}}
  - {id: after, at: 6, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 1, rack: 0, host: 0, direction: down}}
  - {id: drifted, at: 15, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 0, rack: 0, host: 3, direction: down}}
