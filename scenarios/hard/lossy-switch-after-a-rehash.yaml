name: lossy-switch-after-a-rehash
purpose: A cable goes down, every flow of its group moves, and a switch starts to lose. Hits with stale paths get no finding of their own.
seed: 709
topology: {hosts: [[[3, 12, 2, 3]]], ecmp: 2}
hash: xor
reply_address: loopback
events:
  - {id: cable, at: 8, for: 8, do: link_down, converge_ms: 50, rehash: modulo, port: {tier: tor-up, pod: 0, rack: 2, uplink: 1}}
  - {id: lossy, at: 9, for: 5, do: drop, rate: 0.01, switch: agg-0-0-0}
