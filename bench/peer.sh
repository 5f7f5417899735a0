#!/usr/bin/env bash
# Compares two real agents with iperf3, in probes per CPU-second of sender plus receiver, kernel time included.
# Both run one after the other over the same two veth links and Linux router, both ways at once, at the same rate
# and mean size. Needs root, iproute2, ethtool, jq and iperf3.
#
# usage: bench/peer.sh DROPSIGHT on|off [SECONDS]     (on or off: segmentation and checksum offloads)
set -euo pipefail
if [ $$ != 1 ]; then exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"; fi
dropsight=$(realpath "$1") offloads=$2 seconds=${3:-20}
mount -t tmpfs none /run && mkdir /run/netns && cd /run
ip link set lo up
sysctl -qw net.ipv4.ip_forward=1

echo device,role,port,address,peer_device,peer_port >topology.csv
for i in 1 2; do
	ip netns add h$i
	ip link add swp$i type veth peer eth0 netns h$i
	ip addr add 198.18.$i.1/24 dev swp$i && ip link set swp$i up
	ip -n h$i addr add 198.18.$i.2/24 dev eth0 && ip -n h$i link set eth0 up
	ip -n h$i route add default via 198.18.$i.1
	if [ "$offloads" = off ]; then
		ethtool -K swp$i tx off rx off gso off gro off tx-udp-segmentation off >/dev/null
		ip netns exec h$i ethtool -K eth0 tx off rx off gso off gro off tx-udp-segmentation off >/dev/null
	fi
	printf '%s\n' h$i,host,eth0,198.18.$i.2,sw,swp$i sw,switch,swp$i,198.18.$i.1,h$i,eth0 >>topology.csv
done

# cpu PID... prints the nanoseconds that all threads of those processes have run.
cpu() { for pid; do cat /proc/"$pid"/task/*/schedstat; done | awk '{ns += $1} END {printf "%.0f", ns}'; }
packets() { "$dropsight" status --json | jq '[.agents[].counters.received] | add'; }

export DROPSIGHT_COLLECTORS=198.18.1.1:7000 DROPSIGHT_CREDENTIALS=keys/viewer.pem
"$dropsight" init keys >/dev/null
"$dropsight" collector --listen 198.18.1.1:7000 --data c --topology topology.csv --credentials keys/collector.pem 2>c.log &
agents=()
for i in 1 2; do
	ip netns exec h$i "$dropsight" agent --data a$i --credentials keys/agent.pem 2>a$i.log &
	agents+=($!)
done
sleep 8
rate=$("$dropsight" plan topology.csv --json | jq '.plan.mean_host.probes_per_second | floor')
before=$(cpu "${agents[@]}") first=$(packets)
sleep "$seconds"
ours=$(($(cpu "${agents[@]}") - before)) probes=$(($(packets) - first))
kill "${agents[@]}" && wait "${agents[@]}"
# Counters are as old as the last heartbeat, so they only confirm the planned rate.
[ "$probes" -gt $((2 * rate * (seconds - 3))) ] || { echo "only $probes probes arrived" >&2; exit 1; }

size=112 # the agents' mean UDP payload
ip netns exec h2 iperf3 -s -1 >/dev/null &
server=$!
sleep 0.5
ip netns exec h1 iperf3 -c 198.18.2.2 -u --bidir -l $size -b $((rate * size * 8)) -t $((seconds + 3)) >/dev/null &
client=$!
sleep 2
before=$(cpu $server $client)
sleep "$seconds"
theirs=$(($(cpu $server $client) - before))

awk -v n=$((2 * rate * seconds)) -v rate="$rate" -v ours="$ours" -v theirs="$theirs" -v offloads="$offloads" 'BEGIN {
	printf "offloads %s, %d probes/s each way: dropsight %.0f, iperf3 %.0f probes per CPU-second: %.1f times\n",
		offloads, rate, n / ours * 1e9, n / theirs * 1e9, theirs / ours
}'
