#!/usr/bin/env bash
# Measures one real agent in a fleet of 4,000, in three pods under 320 switches. One process plays the other 3,999.
# Every probe reaches the agent's host as a packet of its own, as on a wire, and that host's receive interrupt is counted.
# A driver's own work for each packet is not, since the NIC is a veth. The agent and its interrupt have one core to themselves.
#
# usage: make && go build -o bin/ ./bench/crowd && bench/many-peers.sh bin/dropsight on [SECONDS]     (needs 3 cores)
source "$(dirname "$0")/two-hosts.sh"
keep_a_core
h1() { ip netns exec h1 "$@"; }

awk 'BEGIN {
	print "device,role,port,address,peer_device,peer_port"
	for (n = 1; n <= 4000; n++) {
		rack = n <= 2 ? 0 : n % 208
		printf "h%d,host,eth0,%s,tor%d,swp%d\n", n, n <= 2 ? "198.18." n ".2" : "198.19." rack "." int(n / 208) + 1, rack, n
	}
	for (plane = 0; plane < 16; plane++) {
		for (rack = 0; rack < 208; rack++) printf "tor%d,switch,up%d,,agg%d-%d,down%d\n", rack, plane, rack % 3, plane, rack
		for (up = 0; up < 4; up++) {
			for (pod = 0; pod < 3; pod++) printf "agg%d-%d,switch,up%d,,spine%d-%d,down%d\n", pod, plane, up, plane, up, pod
			printf "spine%d-%d,switch,lo,198.18.9.%d,,\n", plane, up, 4 * plane + up + 1
		}
	}
}' >topology.csv
ip route add 198.19.0.0/16 via 198.18.2.2
ip -n h2 link set lo up && ip -n h2 route add local 198.19.0.0/16 dev lo

# Towards h1, the router parts the trains as if many had sent them, and cuts each into packets.
# A thread stands for h1's interrupt, which is held back for 50 µs as a NIC would.
ethtool -K swp1 tso off tx-udp-segmentation off >/dev/null
tc qdisc add dev swp1 root handle 1: htb default 1 && tc class add dev swp1 parent 1: classid 1:1 htb rate 70mbit burst 1 cburst 1 quantum 1500
h1 ethtool -K "$nic" gro on && h1 sh -c "cd /sys/class/net/$nic && echo 1 >threaded && echo 50000 >gro_flush_timeout && echo 1 >napi_defer_hard_irqs"
interrupt=$(pgrep "^napi/$nic-") && taskset -pc "$own_core" "$interrupt" >/dev/null
# Away from h1, the router's work is done on another core.
{ printf %x $((1 << cores[1] % 32)) && for _ in $(seq $((cores[1] / 32))); do printf ,0; done; } | cat >/sys/class/net/swp1/queues/rx-0/rps_cpus
h1 tc qdisc add dev "$nic" root pfifo_fast

start_collector
ip netns exec h2 "$(dirname "$dropsight")/crowd" "$DROPSIGHT_COLLECTORS" keys/agent.pem 198.18.1.2 198.18.2.2 &
sleep 10
agent=(taskset -c "$own_core" "${agent[@]}") && start_agents 1
sleep 45 # until every peer has been visited

frames() { awk -v nic="$nic:" '$1 == nic {print $3}' /proc/"${agents[0]}"/net/dev; }
lost() { "$dropsight" status --json | jq '.agents[] | select(.name == "h1") | .counters.lost // 0'; }
sample() { echo "$(lost) $(frames) $(cpu "${agents[@]}") $(cpu "$interrupt") $EPOCHREALTIME"; }
measure() {
	sleep 2 && first=$(sample) && sleep "$seconds"
	echo "$first $(sample) $(awk '/VmRSS/ {print $2}' /proc/"${agents[0]}"/status)" | awk -v name="$1" '{
		s = $10 - $5; own = ($8 - $3) / s / 1e7; interrupt = ($9 - $4) / s / 1e7
		printf "%s: %.2f%% of a core (%.2f the agent, %.2f the interrupt), %.1f MB; %.0f packets/s in, %d lost\n",
			name, own + interrupt, own, interrupt, $11 / 1024, ($7 - $2) / s, $6 - $1
	}'
}
measure "the NIC segments UDP"
h1 ethtool -K "$nic" tx-udp-segmentation off >/dev/null && measure "software segments UDP"
h1 ethtool -K "$nic" tx-udp-segmentation on >/dev/null && install_rules && measure "the NIC segments, with notrack.nft"
h1 nft delete table inet dropsight
h1 tc qdisc add dev "$nic" clsact && h1 tc filter add dev "$nic" egress u32 match ip dport 9 0xffff flowid 1:1 && measure "the NIC segments, and sends are stamped"
