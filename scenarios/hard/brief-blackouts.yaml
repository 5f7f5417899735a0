name: brief-blackouts
purpose: A port drops everything for a moment, as on a timer.
seed: 716
topology: {hosts: [[[3, 2, 3]]], ecmp: 3}
events:
  - {id: timer, at: 3, for: 20, do: drop, rate: 1, burst: {on_ms: 25, off_ms: 1475, regular: true}, port: {tier: tor-up, pod: 0, rack: 2, uplink: 1, direction: down}}
