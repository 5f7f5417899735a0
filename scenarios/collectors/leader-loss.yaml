name: leader-loss
purpose: The leader is killed, paused and cut off, both ways and one way, just as faults begin.
seed: 72
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: clocks, do: collector_clock_skew, node: all, spread_s: 30}
  - {id: floor, at: 2, for: 2, do: drop, rate: 0.0003, ports: all, pick: 1, repeat: {every: 3, times: 9}}
  - {id: kill, at: 2, for: 3, do: collector_kill, node: leader}
  - {id: pause, at: 8, for: 3, do: collector_pause, node: leader}
  - {id: cut, at: 14, for: 3, do: collector_partition, node: leader}
  - {id: deaf, at: 20, for: 3, do: collector_partition, node: leader, direction: in, from: collectors}
  - {id: jump, at: 26, do: collector_clock_jump, node: leader, by_s: -30}
