#!/usr/bin/env bash
# Measures how well delay tells a full queue from a silent fault. For each cause it prints the share of timed hits
# whose survivors were slower than nine in ten clean trains. A silent fault should give a tenth.
# It also compares them with the clean trains of quiet times.
# Every probe crosses the one queue, which is the hardest case: the clean trains wait in it too.
#
# usage: bench/queue.sh DROPSIGHT off [SECONDS]
source "$(dirname "$0")/two-hosts.sh"

start_collector
start_agents
ip netns exec h2 iperf3 -s >/dev/null &
sleep 5

# measure NAME prints the figures of the hits from now on.
measure() {
	sleep 3 # for the hits of the cause before
	hits() { "$dropsight" reports --agent h2 --json | jq -s '[flatten[] | {seq, hit: .hits[]?} | select(.hit.kind == "loss")]'; }
	first=$(hits | jq 'map(.seq) | max // 0')
	sleep "$seconds"
	hits | jq -r --arg name "$1" --argjson first "$first" '
		def median(f): map(f) | sort | (.[length / 2 | floor] // 0) / 1000 | floor;
		map(select(.seq > $first) | .hit.queue // empty) |
		"\($name): \(map(select(.delay > .usual)) | length) of \(length) slower than usual, \(map(select(.delay > 2 * .quiet)) | length) twice as slow as in quiet times; " +
		"median delay, usual and quiet are \(median(.delay)), \(median(.usual)) and \(median(.quiet)) us"'
}
silent() { nft "add table ip fault; add chain ip fault f { type filter hook forward priority 0; }; add rule ip fault f oifname swp2 meta l4proto udp numgen random mod 1000 0 drop"; }
repair() { nft delete table ip fault; }

silent && measure "silent fault" && repair
for queue in "300mbit 120kb 3200" "300mbit 37kb 1000" "300mbit 15kb 400"; do
	read -r rate depth micros <<<"$queue"
	tc qdisc replace dev swp2 root tbf rate "$rate" burst 6kb limit "$depth"
	while :; do ip netns exec h1 iperf3 -c 198.18.2.2 -P 4 -n 10M >/dev/null && sleep 0.3; done &
	bursts=$!
	measure "queue of $micros us, TCP in bursts"
	stop $bursts && sleep 1
	ip netns exec h1 iperf3 -c 198.18.2.2 -P 4 -t $((seconds + 4)) >/dev/null &
	measure "queue of $micros us, steady TCP"
	wait $!
done
