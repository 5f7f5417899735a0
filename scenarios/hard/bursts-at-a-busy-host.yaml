name: bursts-at-a-busy-host
purpose: Bursts of silent loss on the link of a host that sends for a wide fabric are loss, and page, however late its trains seem.
seed: 702
topology: {hosts: [[[2, 3]]], ecmp: 16}
events:
  - {id: out, at: 3, for: 6, do: drop, rate: 0.05, burst: {on_ms: 25, off_ms: 250}, port: {tier: host, pod: 0, rack: 1, host: 0, direction: up}}
  - {id: in, at: 14, for: 6, do: drop, rate: 0.05, burst: {on_ms: 25, off_ms: 250}, port: {tier: host, pod: 0, rack: 0, host: 1, direction: down}}
