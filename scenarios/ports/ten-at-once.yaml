name: ten-at-once
purpose: Ten floor faults at once, four of them on one path.
seed: 41
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - id: path
    at: 1
    for: 2
    do: drop
    rate: 0.0003
    ports:
      - {tier: host, pod: 0, rack: 0, host: 0, direction: up}
      - {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}
      - {tier: agg-up, pod: 0, agg: 1, uplink: 0, direction: up}
      - {tier: agg-up, pod: 1, agg: 1, uplink: 0, direction: down}
  - {id: others, at: 1, for: 2, do: drop, rate: 0.0003, ports: {pod: 2}, pick: 6}
