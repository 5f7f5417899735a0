name: five-in-band
purpose: Five collectors on the fabric itself, over IPv6, lose two nodes at once while agents are cut off.
seed: 77
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
collectors: 5
control: in-band
family: ipv6
events:
  - {id: floor, at: 1, for: 2, do: drop, rate: 0.0003, ports: all, pick: 1, repeat: {every: 3, times: 5}}
  - {id: acks, at: 1, for: 6, do: partition, lose: acks, agent: {pod: 0, rack: 0, host: 0}}
  - {id: cut, at: 2, for: 6, do: partition, agent: {pod: 1, rack: 1, host: 1}}
  - {id: leader, at: 3, for: 4, do: collector_partition, node: leader}
  - {id: follower, at: 4, for: 2, do: collector_kill, node: follower}
  - {id: rollback, at: 11, do: collector_rollback, node: 0}
