name: linux-ipv6
purpose: A floor fault and a flip on the kernel's own ECMP, with offloads off and its default ICMP limits.
seed: 67
topology: {hosts: [[[2, 2, 2]]], ecmp: 2}
fabric: linux
family: ipv6
events:
  - {id: floor, at: 3, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}}
  - {id: flip, at: 9, for: 2, do: flip, rate: 0.0005, offset: 50, bit: 3, expect: found, port: {tier: tor-up, pod: 0, rack: 1, uplink: 0, direction: down}}
