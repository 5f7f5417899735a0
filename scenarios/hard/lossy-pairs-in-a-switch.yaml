name: lossy-pairs-in-a-switch
purpose: A switch loses 3% for a quarter of the address pairs, on all of its ports.
seed: 717
topology: {hosts: [[[3, 2, 3]]], ecmp: 3}
events:
  - {id: inner-path, at: 3, for: 8, do: drop, rate: 0.03, pair_share: 0.25, switch: agg-0-0-2}
