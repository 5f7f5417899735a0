# shellcheck shell=bash
# Sourced by the benchmarks. It builds two hosts, h1 and h2, joined by a Linux router over veth links,
# in private namespaces. Needs root, iproute2, ethtool, nftables, jq, iperf3 and iperf.
set -euo pipefail
if [ -z "${ISOLATED:-}" ]; then ISOLATED=1 exec unshare --net --mount "$0" "$@"; fi
trap 'kill -9 $(jobs -p) 2>/dev/null || true' EXIT
dropsight=$(realpath "$1") offloads=$2 seconds=${3:-20} rules=$(realpath "${RULES:-$(dirname "$0")/../deploy}") nic=eth$$
agent=("$dropsight-agent") # as servers run it, if it is built
[ -x "${agent[0]}" ] || agent=("$dropsight" agent)
mount -t tmpfs none /run && mkdir /run/netns && mount -t sysfs none /sys && cd /run
ip link set lo up
sysctl -qw net.ipv4.ip_forward=1

echo device,role,port,address,peer_device,peer_port >topology.csv
for i in 1 2; do
	ip netns add h$i
	ip link add swp$i type veth peer $nic netns h$i
	ip addr add 198.18.$i.1/24 dev swp$i && ip link set swp$i up
	ip -n h$i addr add 198.18.$i.2/24 dev $nic && ip -n h$i link set $nic up
	ip -n h$i route add default via 198.18.$i.1
	if [ "$offloads" = off ]; then
		ethtool -K swp$i tx off rx off gso off gro off tx-udp-segmentation off >/dev/null
		ip netns exec h$i ethtool -K $nic tx off rx off gso off gro off tx-udp-segmentation off >/dev/null
	fi
	printf '%s\n' h$i,host,eth0,198.18.$i.2,sw,swp$i sw,switch,swp$i,198.18.$i.1,h$i,eth0 >>topology.csv
done

# keep_a_core sets own_core to the first core, and moves all that is started from now on to the others.
keep_a_core() {
	mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //; s/,/\n/g' | while IFS=- read -r a b; do seq "$a" "${b:-$a}"; done)
	own_core=${cores[0]} && taskset -cp "$(IFS=, && echo "${cores[*]:1}")" $$ >/dev/null
}

export DROPSIGHT_COLLECTORS=198.18.1.1:7000 DROPSIGHT_CREDENTIALS=keys/viewer.pem
"$dropsight" init keys >/dev/null

start_collector() { "$dropsight" collector --listen 198.18.1.1:7000 --data c --topology topology.csv --credentials keys/collector.pem "$@" 2>c.log & }

# start_agents [N...] starts the agents of those hosts, or of both.
start_agents() {
	agents=()
	for i in ${*:-1 2}; do
		ip netns exec h$i "${agent[@]}" --data a$i --credentials keys/agent.pem 2>a$i.log &
		agents+=($!)
	done
}

# install_rules loads what the package does on a host that tracks connections.
install_rules() { for i in 1 2; do ip netns exec h$i nft -f "$rules/notrack.nft"; done; }

# stop PID... kills those processes.
stop() { kill -9 "$@" && { wait "$@" || true; } 2>/dev/null; }

# cpu PID... prints the nanoseconds that all threads of those processes have run.
cpu() { for pid; do cat /proc/"$pid"/task/*/schedstat; done | awk '{ns += $1} END {printf "%.0f", ns}'; }
spend() { before=$(cpu "$@") && sleep "$seconds" && echo $(($(cpu "$@") - before)); }
