name: reply-ingress
purpose: Switches answer traces from their ingress address.
seed: 61
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
reply_address: ingress
hash: xor
events:
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, ports: all, pick: 3, jitter: 1, repeat: {every: 2, times: 2}}
