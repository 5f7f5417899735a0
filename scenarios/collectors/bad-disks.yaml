name: bad-disks
purpose: One node at a time comes back with an empty, old, full or corrupt disk.
seed: 73
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: floor, at: 2, for: 2, do: drop, rate: 0.0003, ports: all, pick: 1, repeat: {every: 3, times: 9}}
  - {id: wipe, at: 5, for: 1, do: collector_wipe, node: leader}
  - {id: rollback, at: 11, for: 1, do: collector_rollback, node: leader}
  - {id: full, at: 17, for: 4, do: collector_disk_full, node: leader}
  - {id: corrupt, at: 25, for: 1, do: collector_corrupt, node: follower}
