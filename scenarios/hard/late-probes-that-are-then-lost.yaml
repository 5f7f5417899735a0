name: late-probes-that-are-then-lost
purpose: Probes that one link holds up are lost to another link's fault, or to receivers that have stalled. The slow link must not page.
seed: 23
topology: {hosts: [[[3, 3], [3, 3]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: reorder, at: 2, for: 4, do: reorder, rate: 0.01, hold_ms: 1900, port: {tier: host, pod: 0, rack: 0, host: 1, direction: up}}
  - {id: dead, at: 5, for: 3, do: drop, rate: 1, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}}
  - {id: slow, at: 20, for: 2, do: delay, ms: 1500, port: {tier: host, pod: 1, rack: 1, host: 0, direction: up}}
  - {id: lossy, at: 22.8, for: 1.5, do: drop, rate: 0.03, port: {tier: tor-up, pod: 1, rack: 1, uplink: 0, direction: up}}
  - {id: before-a-stall, at: 40, for: 2, do: reorder, rate: 0.001, hold_ms: 1900, port: {tier: tor-up, pod: 1, rack: 0, uplink: 1, direction: up}}
  - {id: stall, at: 41, for: 6, do: agent_pause, agents: {pod: 0}}
