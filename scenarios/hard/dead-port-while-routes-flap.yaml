name: dead-port-while-routes-flap
purpose: A port is dead while a flapping cable moves flows on and off it. Its hits name no host's link.
seed: 710
topology: {hosts: [[[2, 3], [6], [12, 3, 8]]], ecmp: 4, agg_uplinks: 1}
hash: xor
events:
  - {id: hole, at: 4, for: 8, do: blackhole, switch: spine-0-1-0, to: {pod: 0, rack: 0, host: 1}}
  - {id: rack, at: 7.5, for: 1, do: agent_kill, agents: {pod: 1, rack: 0}}
  - {id: dead, at: 7.8, for: 4, do: drop, rate: 1, port: {tier: agg-up, pod: 2, agg: 1, uplink: 0, direction: down}}
  - {id: flaps, at: 8.1, for: 1.5, repeat: {every: 3, times: 3}, do: link_down, converge_ms: 50, rehash: modulo, port: {tier: agg-up, pod: 2, agg: 3, uplink: 0}}
