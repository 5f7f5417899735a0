name: host-trouble-30m
purpose: Thirty minutes of host trouble alone yield no link finding.
seed: 84
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
duration: 1800
events:
  - {id: clocks, do: clock_skew, spread_s: 30}
  - {id: kill, at: 1, for: 3, do: agent_kill, pick: 1, jitter: 5, repeat: {every: 10, times: 178}}
  - {id: empty, at: 1, for: 1, do: agent_kill, empty_disk: true, pick: 1, jitter: 15, repeat: {every: 20, times: 89}}
  - {id: pause, at: 1, for: 2, do: agent_pause, pick: 1, jitter: 5, repeat: {every: 10, times: 178}}
  - {id: overload, at: 1, for: 3, do: overload, pps: 20000, pick: 1, jitter: 5, repeat: {every: 10, times: 178}}
  - {id: forward, at: 1, do: clock_jump, by_s: 20, pick: 1, jitter: 15, repeat: {every: 20, times: 89}}
  - {id: back, at: 1, do: clock_jump, by_s: -20, pick: 1, jitter: 15, repeat: {every: 20, times: 89}}
  - {id: shaper, at: 5, for: 3, do: shaper, mbit: 20, pick: 1, jitter: 20, repeat: {every: 30, times: 59}}
  - {id: firewall, at: 5, for: 3, do: firewall, pick: 1, jitter: 20, repeat: {every: 30, times: 59}}
  - {id: cut, at: 5, for: 8, do: partition, pick: 1, jitter: 40, repeat: {every: 60, times: 29}}
  - {id: rack, at: 100, for: 4, do: overload, agents: {pod: 0, rack: 1}, repeat: {every: 200, times: 9}}
  - {id: rolling, at: 200, for: 0.5, do: agent_stop, stagger: 2, repeat: {every: 600, times: 3}}
