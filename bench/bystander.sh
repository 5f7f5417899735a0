#!/usr/bin/env bash
# Measures what agents cost their hosts' other traffic: TCP throughput and the rate of small UDP packets,
# each as fast as iperf3 goes, alternately without and with agents.
#
# usage: bench/bystander.sh DROPSIGHT on|off [SECONDS]
source "$(dirname "$0")/two-hosts.sh"

start_collector
ip netns exec h2 iperf3 -s >/dev/null &
sleep 1
traffic() {
	iperf() { ip netns exec h1 iperf3 -c 198.18.2.2 -t "$seconds" --json "$@"; }
	printf '%s agents: TCP %.1f Gbit/s, UDP %.0f packets/s\n' "$1" \
		"$(iperf | jq '.end.sum_received.bits_per_second / 1e9')" "$(iperf -u -l 64 -b 0 | jq '.end.sum.packets / .end.sum.seconds')"
}
for _ in 1 2 3; do
	traffic without
	start_agents
	traffic with
	stop_agents
done
