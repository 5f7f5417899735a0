name: own-stack
purpose: Drops in the sender's qdisc and in host firewalls are never a link's.
seed: 14
topology: {hosts: [[[4, 4], [4, 4]]], ecmp: 2, agg_uplinks: 2}
events:
  - {id: shaper, at: 1, for: 4, do: shaper, mbit: 20, cause: send_drops, agent: {pod: 0, rack: 0, host: 0}}
  - {id: out, at: 1, for: 4, do: firewall, direction: out, cause: send_drops, agent: {pod: 0, rack: 1, host: 1}}
  - {id: in, at: 2, for: 5, do: firewall, direction: in, agent: {pod: 1, rack: 0, host: 2}}
  - {id: leaky, at: 2, for: 6, do: firewall, share: 0.01, agent: {pod: 1, rack: 1, host: 3}}
  - {id: floor, at: 3, for: 2, do: drop, rate: 0.0003, port: {tier: tor-up, pod: 0, rack: 0, uplink: 1, direction: up}}
