name: headers
purpose: Flips in IP and UDP header fields are reported wherever the packet still reaches an agent.
seed: 32
topology: {hosts: [[[6, 4], [5, 3], [4, 2]]], ecmp: 4, agg_uplinks: 2}
events:
  - {id: ip_id_9, at: 1, for: 2, do: flip, rate: 0.0005, field: ip_id, bit: 9, checksum: recomputed, ports: {tier: [tor-up, agg-up]}, pick: 1}
  - {id: ip_dscp_2, at: 1, for: 2, do: flip, rate: 0.0005, field: ip_dscp, bit: 2, checksum: recomputed, ports: {tier: [tor-up, agg-up]}, pick: 1}
  - {id: ip_ttl_5, at: 1, for: 2, do: flip, rate: 0.0005, field: ip_ttl, bit: 5, checksum: recomputed, ports: {tier: [tor-up, agg-up]}, pick: 1}
  - {id: ip_src_1, at: 1, for: 2, do: flip, rate: 0.0005, field: ip_src, bit: 1, checksum: recomputed, ports: {tier: [tor-up, agg-up]}, pick: 1}
  - {id: ip_dst_1, at: 4, for: 2, do: flip, rate: 0.0005, field: ip_dst, bit: 1, checksum: recomputed, ports: {tier: [tor-up, agg-up]}, pick: 1}
  - {id: udp_src_3, at: 4, for: 2, do: flip, rate: 0.0005, field: udp_src, bit: 3, checksum: untouched, ports: {tier: [tor-up, agg-up]}, pick: 1}
  - {id: udp_dst_0, at: 4, for: 2, do: flip, rate: 0.0005, field: udp_dst, bit: 0, checksum: untouched, ports: {tier: [tor-up, agg-up]}, pick: 1}
  - {id: udp_dst_14, at: 4, for: 2, do: flip, rate: 0.0005, field: udp_dst, bit: 14, checksum: untouched, ports: {tier: [tor-up, agg-up]}, pick: 1}
  - {id: udp_length_2, at: 7, for: 2, do: flip, rate: 0.0005, field: udp_length, bit: 2, checksum: untouched, ports: {tier: [tor-up, agg-up]}, pick: 1}
  - {id: udp_checksum_11, at: 7, for: 2, do: flip, rate: 0.0005, field: udp_checksum, bit: 11, checksum: untouched, ports: {tier: [tor-up, agg-up]}, pick: 1}
  - {id: discarded, at: 7, for: 2, do: flip, rate: 0.0005, field: ip_id, bit: 0, port: {tier: host, pod: 0, rack: 0, host: 0, direction: up}}
