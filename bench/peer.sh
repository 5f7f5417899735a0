#!/usr/bin/env bash
# Compares two real agents with iperf3, in probes per CPU-second of sender plus receiver, kernel time included.
# They run one after the other over the same links, both ways at once, at the same rate and mean size.
# iperf3 runs as it comes, and again in bursts every 20 ms like the agents, which is its cheapest way.
#
# usage: bench/peer.sh DROPSIGHT on|off [SECONDS]     (on or off: segmentation and checksum offloads)
source "$(dirname "$0")/two-hosts.sh"

received() { "$dropsight" status --json | jq '[.agents[].counters.received] | add'; }

start_collector
start_agents
rate=$("$dropsight" plan topology.csv --json | jq '.plan.mean_host.probes_per_second | floor')
first=$(received) ours=$(spend "${agents[@]}") probes=$(($(received) - first))
stop_agents
# Counters are as old as the last heartbeat, so they only confirm the planned rate.
[ "$probes" -gt $((2 * rate * (seconds - 3))) ] || { echo "only $probes probes arrived" >&2; exit 1; }

# iperf FLAG... prints iperf3's cost.
iperf() {
	size=112 # the agents' mean UDP payload
	ip netns exec h2 iperf3 -s -1 >/dev/null &
	server=$!
	sleep 0.5
	ip netns exec h1 iperf3 -c 198.18.2.2 -u --bidir -l $size -b $((rate * size * 8)) -t $((seconds + 3)) "$@" >/dev/null &
	sleep 2
	spend $server $!
	wait
}

awk -v n=$((2 * rate * seconds)) -v rate="$rate" -v offloads="$offloads" -v ours="$ours" \
	-v plain="$(iperf)" -v bursts="$(iperf --pacing-timer 20000 -w 2M)" 'BEGIN {
	printf "offloads %s, %d probes/s each way. Probes per CPU-second: dropsight %.0f, iperf3 %.0f (%.1f times), in bursts %.0f (%.1f times)\n",
		offloads, rate, n / ours * 1e9, n / plain * 1e9, plain / ours, n / bursts * 1e9, bursts / ours
}'
