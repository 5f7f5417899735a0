name: demo
seed: 1
topology: {hosts: [[[3, 3, 3, 3]]], ecmp: 2}
collectors: 3
reply_address: ingress
events:
  - {id: loss, at: 0.5, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 1, uplink: 1, direction: up}}
  - {id: flip, at: 1, for: 2, do: flip, rate: 0.001, offset: 50, bit: 3, mode: stuck1, expect: found,
     port: {tier: tor-up, pod: 0, rack: 2, uplink: 0, direction: down}}
  - {id: pause, at: 1, for: 2, do: agent_pause, agent: {pod: 0, rack: 3, host: 2}}
