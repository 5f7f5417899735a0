name: sender-cut-off-from-a-new-leader
purpose: Every hit leaves one host, which a new leader has yet to hear from. Its link stays among the suspects.
seed: 707
topology: {hosts: [[[2, 3]]], ecmp: 4}
hash: xor
reply_address: loopback
background: 1e-5
events:
  - {id: leader, at: 8, for: 5, do: collector_kill, node: leader}
  - {id: cut-off, at: 8.4, for: 4, do: partition, agents: {pod: 0, rack: 0, host: 0}}
  - {id: out, at: 9.5, for: 2, do: drop, rate: 0.0003, port: {tier: host, pod: 0, rack: 0, host: 0, direction: up}}
