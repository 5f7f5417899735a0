name: twins-during-a-drain
purpose: A drain leaves two links with the same traffic, and one of them loses. Both are listed, and neither is guessed.
seed: 713
topology: {hosts: [[[5, 5, 2]]], ecmp: 2}
hash: xor
reply_address: ingress
events:
  - {id: drain, at: 3, for: 22, do: drain, rehash: resilient, port: {tier: tor-up, pod: 0, rack: 2, uplink: 0}}
  - {id: second, at: 8, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: down}}
  - {id: first, at: 20, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: up}}
