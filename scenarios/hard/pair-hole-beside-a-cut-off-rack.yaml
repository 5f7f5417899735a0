name: pair-hole-beside-a-cut-off-rack
purpose: A leaf discards a few address pairs while another rack cannot report. No other switch is named.
seed: 706
topology: {hosts: [[[4, 7, 3]]], ecmp: 8}
hash: xor
background: 3e-5
events:
  - {id: hole, at: 11, for: 8, do: blackhole, switch: tor-0-0-2, pair_share: 0.1}
  - {id: cut-off, at: 13.5, for: 8, do: partition, agents: {pod: 0, rack: 1}}
