name: dead-at-start-up
purpose: A host whose packets have never left it is named, although it hears everyone and no peer has ever heard it.
seed: 41
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 4, agg_uplinks: 2}
duration: 15
events:
  - {id: mute, at: 0, for: 15, before_start: true, do: drop, rate: 1, expect: found, port: {tier: host, pod: 1, rack: 0, host: 2, direction: up}}
