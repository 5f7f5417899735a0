#!/usr/bin/env bash
# Compares two real agents with other UDP tools, in probes per CPU-second of sender plus receiver, kernel time included.
# They run one after the other over the same links, with the same mean size. The tools get their cheapest settings:
# bursts every 20 ms at the agents' rate, and for comparison no limit at all. They never pay for a firewall rule.
#
# usage: bench/peer.sh DROPSIGHT on|off [SECONDS]     (on or off: segmentation and checksum offloads)
source "$(dirname "$0")/two-hosts.sh"

rate=$("$dropsight" plan topology.csv --json | jq '.plan.mean_host.probes_per_second | floor')
size=113 # the agents' mean UDP payload
peer=198.18.2.2

# tool NAME SERVER CLIENT prints the datagrams that a tool delivers in a CPU-second.
tool() {
	delivered() { ip netns exec h2 awk '/^Udp: [0-9]/ {print $2}' /proc/net/snmp; }
	ip netns exec h2 $2 >/dev/null &
	server=$!
	sleep 0.3
	ip netns exec h1 $3 -c $peer -u -l $size -t $((seconds + 9)) >/dev/null &
	sleep 1
	first=$(delivered) spent=$(spend $server $!)
	echo "$((($(delivered) - first) * 10 ** 9 / spent)) $1"
	stop $server $!
}
{
	tool "iperf3" "iperf3 -s" "iperf3 -w 2M -b $((rate * size * 8))/$((rate / 50)) --pacing-timer 20000"
	tool "iperf 2" "iperf -s -u -w 2M" "iperf --isochronous=50:$((rate * size * 8)),0 --ipg 0.00001"
	tool "iperf 2 without a limit" "iperf -s -u -w 2M" "iperf -b 100G"
} >tools

# ours NAME prints the same for the agents, and the ratio to each tool.
ours() {
	received() { "$dropsight" status --json | jq '[.agents[].counters.received] | add'; }
	first=$(received) spent=$(spend "${agents[@]}") probes=$(($(received) - first))
	# Counters are as old as the last heartbeat, so they only confirm the planned rate.
	[ "$probes" -gt $((2 * rate * (seconds - 2))) ] || { echo "only $probes probes arrived" >&2; exit 1; }
	awk -v name="$1" -v ours=$((2 * rate * seconds * 10 ** 9 / spent)) '
		{ratios = ratios sprintf(" %.2f", ours / $1)}
		END {printf "%d dropsight %s, times each tool:%s\n", ours, name, ratios}' tools
}
echo "Probes per CPU-second with offloads $offloads, at $rate a second:"
cat tools
start_collector
start_agents
sleep 5
ours "without its firewall rules"
install_rules
ours "as installed"
