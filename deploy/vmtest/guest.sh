#!/usr/bin/env bash
# Runs inside run.sh's virtual machine. Six hosts hang off one Linux router, sw:
#   h1  the machine itself, under the packaged units: a VLAN on an LACP bond
#   h2  a bridge with a guest, on a VLAN     h3  an address on lo, routed over a VLAN
#   h4  an ipvlan on an active-backup bond   h5  two VLAN tags       h6  a virtio NIC
set -eu
trap 'journalctl -n 20 -u "dropsight-*"' ERR
echo "Linux $(uname -r)"
on() { if [ "$1" = h1 ]; then "${@:2}"; else ip netns exec "$@"; fi; }
cfg() { on "$1" ip -batch -; }

mkdir /run/w && cd /run/w
ip link set lo up && ip link add mgmt up type bridge && ip addr add 192.0.2.1/24 dev mgmt
ip netns add sw && on sw sysctl -qw net.ipv4.ip_forward=1
ip link set eth0 netns sw name swp6
for n in 2 3 4 5 6; do
	ip netns add h$n && ip link add m$n up master mgmt type veth peer mgmt netns h$n
	printf '%s\n' "link set lo up" "addr add 192.0.2.$n/24 dev mgmt" "link set mgmt up" | cfg h$n
done
ip link set eth1 netns h6 name eth0

# cable HOST PORT SWITCH-PORT. The host's end sends single packets, as on a wire.
cable() { on "$1" ip link add "$2" type veth peer "$3" netns sw && on "$1" ethtool -K "$2" tx-udp-segmentation off >/dev/null; }
bond() { printf '%s\n' "link add $2 type bond mode $3 miimon 100" "link set $4 master $2" "link set $5 master $2" "link set $2 up" | cfg "$1"; }
vlan() { printf '%s\n' "link set $2 up" "link add link $2 name $2.$3 up type vlan id $3" | cfg "$1"; }
cable h1 eth0 swp1a && cable h1 eth1 swp1b && bond h1 bond0 802.3ad eth0 eth1 && bond sw swp1 802.3ad swp1a swp1b
cable h4 eth0 swp4a && cable h4 eth1 swp4b && bond h4 bond0 active-backup eth0 eth1 && bond sw swp4 active-backup swp4a swp4b
for n in 2 3 5; do cable h$n eth0 swp$n && vlan h$n eth0 10 && vlan sw swp$n 10; done
vlan h1 bond0 10 && vlan sw swp1 10 && vlan h5 eth0.10 20 && vlan sw swp5.10 20
printf '%s\n' "link add br0 up type bridge" "link set eth0.10 master br0" "link add guest up master br0 type veth peer inside" | cfg h2
on h4 ip link add link bond0 name ipv up type ipvlan mode l2

echo device,role,port,address,peer_device,peer_port >topology.csv
# attach N HOST-INTERFACE SWITCH-INTERFACE [PROBED-ADDRESS]
attach() {
	printf '%s\n' "link set $2 up" "addr add 198.18.$1.2/24 dev $2" "route add 198.18.0.0/15 via 198.18.$1.1" | cfg "h$1"
	printf '%s\n' "link set $3 up" "addr add 198.18.$1.1/24 dev $3" | cfg sw
	printf '%s\n' "h$1,host,eth0,${4:-198.18.$1.2},sw,swp$1" "sw,switch,swp$1,198.18.$1.1,h$1,eth0" >>topology.csv
}
attach 1 bond0.10 swp1.10 && attach 2 br0 swp2.10 && attach 3 eth0.10 swp3.10 198.19.0.3
attach 4 ipv swp4 && attach 5 eth0.10.20 swp5.10.20 && attach 6 eth0 swp6
on h3 ip addr add 198.19.0.3/32 dev lo && on sw ip route add 198.19.0.3 via 198.18.3.2

# As in docs/deploy.md.
dpkg -i /mnt/*.deb >/dev/null
dropsight init fleet >/dev/null
install -m 600 -o dropsight-collector fleet/collector.pem /etc/dropsight/
install -m 600 -o dropsight-agent fleet/agent.pem /etc/dropsight/
install -m 644 topology.csv /etc/dropsight/
export DROPSIGHT_COLLECTORS=192.0.2.1:7000 DROPSIGHT_CREDENTIALS=$PWD/fleet/viewer.pem
echo DROPSIGHT_LISTEN=$DROPSIGHT_COLLECTORS >>/etc/dropsight/collector.env
echo DROPSIGHT_MAX_MBIT=4 >>/etc/dropsight/collector.env # what an emulated machine can carry
echo DROPSIGHT_COLLECTORS=$DROPSIGHT_COLLECTORS >>/etc/dropsight/agent.env
systemctl enable --quiet --now dropsight-collector dropsight-agent
for n in 2 3 4 5 6; do
	on h$n nft -f /etc/dropsight/notrack.nft
	on h$n dropsight-agent --data h$n --credentials fleet/agent.pem 2>h$n.log &
done

passed=0 failed=0
# expect WHAT COMMAND JQ-CONDITION
expect() {
	if $2 --json | jq -e "$3" >/dev/null; then
		echo "ok    $1" && passed=$((passed + 1))
	else
		echo "FAIL  $1" && failed=$((failed + 1))
		$2 || true
	fi
}
links='[.[]? | select(.kind != "host" and .kind != "unknown")]'
host() { echo "any(.[]?; .host == \"$1\" and .cause == \"$2\") and $links == []"; }

sleep 20
expect "every agent probes, and sees each probe once" "dropsight status --all" \
	'(.agents | length) == 6 and all(.agents[].counters; .received > 10000 and (.duplicate // 0) + (.lost // 0) + (.corrupt // 0) == 0)'
expect "what is sent arrives" "dropsight status --all" '([.agents[].counters.received] | add) > 0.93 * ([.agents[].counters.sent] | add)'
expect "a healthy fabric blames no link" "dropsight findings" "$links == []"
expect "doctor finds no fault" "dropsight doctor --topology topology.csv h2" 'all(.verdict != "fail")'
expect "doctor knows of the hypervisor's switch" "on h6 dropsight doctor --topology topology.csv" 'any(.detail | contains("hypervisor"))'

# succeeds COMMAND...: for expect.
succeeds() { if "${@:1:$#-1}" >/dev/null 2>&1; then echo true; else echo false; fi; }
ready="dropsight-agent ready --data /var/lib/dropsight-agent"
expect "the agent is ready" "succeeds $ready" .
dropsight init other >/dev/null
install -m 600 -o dropsight-agent other/agent.pem /etc/dropsight/
expect "a restart with another fleet's credentials fails" "succeeds systemctl restart dropsight-agent" not
expect "that agent is not ready" "succeeds $ready" not
install -m 600 -o dropsight-agent fleet/agent.pem /etc/dropsight/
systemctl stop dropsight-collector
expect "an agent restarts while the collectors are down" "succeeds systemctl restart dropsight-agent" .
systemctl start dropsight-collector
expect "and is ready once they are back" "succeeds $ready --wait 30s" .

cpu() { cat /proc/"$(systemctl show -P MainPID dropsight-agent)"/task/*/schedstat | awk '{ns += $1} END {printf "%.0f", ns}'; }
cost() { before=$(cpu) && sleep 10 && echo "      h1's agent $1: $((($(cpu) - before) / 10000)) µs of CPU a second"; }
cost "as it is"
for i in $(seq 500); do echo "link add vf$i numtxqueues 16 type ifb"; done | ip -batch -
for i in $(seq 500); do echo "qdisc add dev vf$i root mq"; done | tc -batch -
for i in $(seq 500); do echo "link set vf$i addrgenmode none" && echo "link set vf$i up"; done | ip -batch -
udevadm settle && sleep 3
cost "beside 500 interfaces and $(tc qdisc show | wc -l) qdiscs"

ip link set eth0 down && sleep 3 && ip link set eth0 up && sleep 8
expect "a bond's member that goes down is the host's" "dropsight findings" "$(host h1 interface_down)"

# Single packets reach fq_codel, which drops some long after the send has returned.
for port in eth0 eth1; do
	tc qdisc add dev $port root handle 1: tbf rate 1500kbit burst 5k limit 1m && tc qdisc add dev $port parent 1:1 fq_codel
done
sleep 12 && tc qdisc del dev eth0 root && tc qdisc del dev eth1 root && sleep 8
expect "fq_codel under a VLAN on a bond is the host's" "dropsight findings" "$(host h1 send_drops)"

on h3 ip route add 198.18.5.0/24 via 198.18.3.99 && sleep 10 && on h3 ip route del 198.18.5.0/24 && sleep 8
expect "a gateway that does not answer is the host's" "dropsight findings" "$(host h3 host_route)"

on h5 ip rule add dport 28672-28675 blackhole && sleep 8 && on h5 ip rule del dport 28672-28675 && sleep 8
expect "a rule for some ports is the host's" "dropsight findings" "$(host h5 host_route)"

# A class for other traffic drops all the time, while h2's cable loses 1%.
on h2 tc -batch - <<END
qdisc add dev eth0.10 root handle 1: htb default 1
class add dev eth0.10 parent 1: classid 1:1 htb rate 10gbit quantum 60000
class add dev eth0.10 parent 1: classid 1:2 htb rate 1mbit
qdisc add dev eth0.10 parent 1:1 fq_codel
qdisc add dev eth0.10 parent 1:2 pfifo limit 5
filter add dev eth0.10 parent 1: protocol ip u32 match ip dport 5201 0xffff match ip protocol 17 0xff flowid 1:2
END
on sw iperf3 -s -D && sleep 1
on h2 iperf3 -c 198.18.2.1 -u -b 2M -t 30 >/dev/null &
sleep 6
on sw nft 'add table ip f; add chain ip f c {type filter hook forward priority 0;}; add rule ip f c iifname swp2.10 numgen random mod 100 0 drop'
sleep 12
expect "a busy class for other traffic does not hide the cable" "dropsight findings" "$links | length == 1 and .[0].link.from_device == \"h2\""

# Receive offload joins a train's probes under the first one's headers. It must not join one whose header differs.
on sw nft delete table ip f
corrupt='.agents[] | select(.name == "h6") | .counters.corrupt // 0'
for change in "ttl set 47" "dscp set 1" "id set 0x4000"; do
	before=$(dropsight status --all --json | jq "$corrupt")
	on h6 nstat -n && frames=$(on h6 cat /sys/class/net/eth0/statistics/rx_packets)
	on sw nft "add table ip f; add chain ip f c {type filter hook forward priority 0;}
		add rule ip f c oifname swp6 udp dport 28672-28687 ip ttl > 16 numgen random mod 200 0 counter ip $change"
	sleep 8
	changed=$(on sw nft list table ip f | grep -oP 'packets \K\d+') && on sw nft delete table ip f
	echo "      $(($(on h6 cat /sys/class/net/eth0/statistics/rx_packets) - frames)) frames came in as $(on h6 nstat IpInReceives | awk '/Ip/ {print $2}') packets"
	sleep 4
	echo "      $changed changed, $(($(dropsight status --all --json | jq "$corrupt") - before)) reported"
	expect "receive offload does not hide ip $change" "dropsight status --all" "($corrupt) - $before > 0.9 * $changed"
done

echo "$passed passed, $failed failed"
