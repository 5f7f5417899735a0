name: bit-errors
purpose: A bit error rate, which hits long packets more often.
seed: 65
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: optic, at: 1, for: 4, do: drop, per_bit: 1e-6, port: {tier: tor-up, pod: 0, rack: 1, uplink: 1, direction: down}}
