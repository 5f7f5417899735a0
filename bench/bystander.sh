#!/usr/bin/env bash
# Measures what agents cost their hosts' other traffic, in the worst case: both agents, the router and both ends
# of an iperf3 stream share one busy core. Half seconds with agents alternate with ones without, so that drift cancels.
# The result is the median loss of throughput against the two neighbouring spells, with its 95% interval.
#
# usage: bench/bystander.sh DROPSIGHT on|off [ROUNDS]
source "$(dirname "$0")/two-hosts.sh"
rounds=${3:-100}

start_collector
start_agents
sleep 5
stop "${agents[@]}"
taskset -pc "$(awk '/Cpus_allowed_list/ {print $2 + 0}' /proc/self/status)" $$ >/dev/null

# spell prints the bytes that the server reads in a millisecond.
spell() {
	sleep 0.3
	read -r _ first </proc/$server/io && from=${EPOCHREALTIME//[.,]/}
	sleep 0.5
	read -r _ last </proc/$server/io && echo $(((last - first) * 1000 / (${EPOCHREALTIME//[.,]/} - from)))
}

# traffic NAME FLAG... measures one kind of stream.
traffic() {
	ip netns exec h2 iperf3 -s >/dev/null &
	server=$!
	sleep 0.3
	ip netns exec h1 iperf3 -c 198.18.2.2 -t 0 -i 0 "${@:2}" >/dev/null &
	client=$!
	sleep 1
	before=$(spell)
	for _ in $(seq "$rounds"); do
		start_agents
		with=$(spell)
		stop "${agents[@]}"
		after=$(spell)
		echo "$with $before $after"
		before=$after
	done >spells
	stop $client $server
	awk '{print 100 - 200 * $1 / ($2 + $3)}' spells | sort -g | awk -v name="$1" '{loss[NR] = $1} END {
		k = int(NR / 2 - 0.98 * sqrt(NR) + 0.5)
		printf "%s: %.1f%% slower (%.1f to %.1f)\n", name, (loss[int((NR + 1) / 2)] + loss[int(NR / 2) + 1]) / 2, loss[k], loss[NR + 1 - k]
	}'
}
traffic "TCP"
traffic "64-byte UDP" -u -l 64 -b 0 -w 2M
