name: congestion-bursts
purpose: Single congestion bursts of up to 50 ms convict no port, with background loss.
seed: 52
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
background: 0.00001
events:
  - {id: burst, at: 5, for: 0.05, do: drop, rate: 0.5, expect: nothing, ports: all, pick: 2, jitter: 1, repeat: {every: 2, times: 6}}
  - {id: blip, at: 6, for: 0.02, do: drop, rate: 1, expect: nothing, ports: {tier: tor-up, pod: 2, rack: 1, uplink: 0}}
