#!/bin/sh
# Keeps notrack.nft loaded for as long as it runs, if the host tracks connections. A firewall's reload flushes every table.
#
# usage: notrack.sh RULES [SECONDS]
set -eu
rules=$1 every=${2:-5} count=/proc/sys/net/netfilter/nf_conntrack_count

unload() { nft 'add table inet dropsight; delete table inet dropsight'; }
tracking() { [ -r $count ] && [ "$(cat $count)" -gt 0 ]; }
loaded() { nft list tables inet | grep -qx 'table inet dropsight'; }

unload # an earlier version's, or an earlier edit's
trap 'unload; exit' INT TERM
while :; do
	if tracking && ! loaded; then
		nft -f "$rules"
		echo "loaded $rules"
	fi
	sleep "$every" &
	wait $!
done
