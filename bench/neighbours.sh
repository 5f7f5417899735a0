#!/usr/bin/env bash
# Measures what an agent and its firewall rules add to each packet of a server's own traffic. The server, h1, tracks
# connections, masquerades for a container, and has a qdisc that has just dropped a packet. Spells with the agent
# alternate with ones without. Each stream has a core to itself, and its CPU time includes the kernel's work at both ends.
#
# usage: make && go build -o bin/ ./bench/stream && bench/neighbours.sh bin/dropsight on [ROUNDS]     (needs 2 cores)
source "$(dirname "$0")/two-hosts.sh"
rounds=${3:-30} && keep_a_core
h1() { ip netns exec h1 "$@"; }

ip netns add pod
ip -n h1 link add inside up type veth peer eth0 netns pod
ip -n h1 addr add 198.19.0.1/24 dev inside && h1 sysctl -qw net.ipv4.ip_forward=1
ip -n pod addr add 198.19.0.2/24 dev eth0 && ip -n pod link set eth0 up && ip -n pod route add default via 198.19.0.1
h1 nft 'add table ip own; add chain ip own out { type nat hook postrouting priority srcnat; }; add rule ip own out ip saddr 198.19.0.0/24 masquerade
	add chain ip own in { type filter hook input priority 0; }; add rule ip own in udp dport 5001 drop'
h1 tc qdisc add dev "$nic" root handle 1: htb default 0 direct_qlen 10000
h1 tc class add dev "$nic" parent 1: classid 1:9 htb rate 1mbit && h1 tc qdisc add dev "$nic" parent 1:9 pfifo limit 0
h1 tc filter add dev "$nic" parent 1: u32 match ip dport 9 0xffff flowid 1:9
# Streams end at the router's door: a veth would copy what it delivers, which a NIC does not.
nft 'add table netdev door; add counter netdev door untranslated; add chain netdev door in { type filter hook ingress device swp1 priority 0; }
	add rule netdev door in ip saddr 198.19.0.2 counter name untranslated; add rule netdev door in ip daddr 198.18.1.1 ip protocol udp drop'

stream=(taskset -c "$own_core" "$(dirname "$dropsight")/stream")
# spell NAME prints a line for each stream: its ns for each send, and the percentage that was harmed.
spell() {
	h1 bash -c 'echo >/dev/udp/198.18.1.1/9' && sleep 1.2
	echo "zero-copy-62kB $1 $(h1 "${stream[@]}" 5001 198.18.1.1:5001 61600)"
	echo "UDP-out $1 $(h1 "${stream[@]}" 5001 198.18.1.1:5001 200)"
	echo "UDP-in $1 $("${stream[@]}" 5001 198.18.1.2:5001 200)"
	read -r ns _ < <(ip netns exec pod "${stream[@]}" 29500 198.18.1.1:28680 200) # on the probes' ports
	echo "NAT $1 $ns $(nft -j reset counter netdev door untranslated | jq '.nftables[1].counter.packets > 0 | if . then 100 else 0 end')"
}

start_collector
start_agents 2
for _ in $(seq "$rounds"); do
	spell without
	start_agents 1 && install_rules && sleep 1.5
	spell with
	stop "${agents[@]}" && h1 nft delete table inet dropsight
done >spells

median() { sort -g | awk '{v[NR] = $1} END {k = int(NR / 2 - 0.98 * sqrt(NR) + 0.5); printf "%d (%d to %d)", v[int((NR + 1) / 2)], v[k < 1 ? 1 : k], v[k < 1 ? NR : NR + 1 - k]}'; }
echo "Medians with their 95% intervals, in ns a send. Harmed is copied, or not translated."
for name in zero-copy-62kB NAT UDP-out UDP-in; do
	column() { awk -v name=$name -v spell="$1" -v n="$2" '$1 == name && $2 == spell {print $n}' spells; }
	echo "$name: $(column without 3 | median) without, $(paste <(column with 3) <(column without 3) | awk '{print $1 - $2}' | median) more with;" \
		"at worst $(column without 4 | sort -g | tail -1)% and $(column with 4 | sort -g | tail -1)% harmed"
done
