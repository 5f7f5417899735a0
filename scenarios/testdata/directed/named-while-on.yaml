name: named-while-on
purpose: A directed test names a floor fault as harm while it is still on, and the same finding then pages as loss.
seed: 1
topology: {hosts: [[[3, 3, 3, 3]]], ecmp: 4}
collectors: 1
events:
  - {id: floor, at: 3, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 1, uplink: 1, direction: up}}
