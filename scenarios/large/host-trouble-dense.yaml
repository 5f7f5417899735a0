name: host-trouble-dense
purpose: A minute with more shapers than host-trouble-30m has in thirty, beside other host trouble. No link is named, and the lab drops nothing.
seed: 85
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
duration: 60
events:
  - {id: clocks, do: clock_skew, spread_s: 30}
  - {id: shaper, at: 1, for: 0.3, do: shaper, mbit: 20, agents: {pod: 0}, pick: 2, jitter: 0.2, repeat: {every: 0.5, times: 110}}
  - {id: kill, at: 1, for: 1, do: agent_kill, agents: {pod: 1, rack: 0}, pick: 1, jitter: 2, repeat: {every: 5, times: 11}}
  - {id: pause, at: 1, for: 1, do: agent_pause, agents: {pod: 1, rack: 1}, pick: 1, jitter: 2, repeat: {every: 5, times: 11}}
  - {id: overload, at: 1, for: 2, do: overload, pps: 20000, agents: {pod: 2, rack: 0}, pick: 1, jitter: 2, repeat: {every: 5, times: 11}}
  - {id: firewall, at: 1, for: 1, do: firewall, agents: {pod: 2, rack: 1}, pick: 1, jitter: 2, repeat: {every: 5, times: 11}}
