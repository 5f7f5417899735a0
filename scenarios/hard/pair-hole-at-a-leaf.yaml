name: pair-hole-at-a-leaf
purpose: A leaf of a small noisy fabric discards a few address pairs, and their traces. No healthy link is given for it.
seed: 705
topology: {hosts: [[[3, 4]]], ecmp: 4}
background: 1e-5
background_spread: 1.2
events:
  - {id: hole, at: 12, for: 8, do: blackhole, switch: tor-0-0-1, pair_share: 0.1}
