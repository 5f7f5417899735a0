#!/usr/bin/env bash
# Measures one real agent in a fleet of 4,000, in three pods under 320 switches. One process plays the other 3,999.
# The agent's CPU includes the kernel's work on its packets as far as that process's ring.
#
# usage: make && go build -o bin/ ./bench/crowd && bench/many-peers.sh bin/dropsight on [SECONDS]
source "$(dirname "$0")/two-hosts.sh"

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

start_collector
ip netns exec h2 "$(dirname "$dropsight")/crowd" "$DROPSIGHT_COLLECTORS" keys/agent.pem 198.18.1.2 198.18.2.2 &
sleep 10
start_agents 1
install_rules
sleep 45 # until every peer has been visited
counters() { "$dropsight" status --json | jq -r '.agents[] | select(.name == "h1") | .counters | "\(.sent) \(.received) \(.lost // 0)"'; }
first=$(counters) spent=$(spend "${agents[@]}")
echo "$first $(counters) $spent $(awk '/VmRSS/ {print $2}' /proc/"${agents[0]}"/status)" | awk -v s="$seconds" '{
	printf "sent about %.0f and received about %.0f probes/s, %d lost: %.2f%% of a core, %.1f MB\n", ($4 - $1) / s, ($5 - $2) / s, $6, $7 / s / 1e7, $8 / 1024
}'
