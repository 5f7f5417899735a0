#!/usr/bin/env bash
# Plays a noisy fleet against three collectors on this machine, and prints the findings' score and what the collectors cost.
# Each collector gets CORES (4) of the cores that this script may use, and the generator the rest. With CORES=0 they all share.
# With KILL=1 the leader is killed one second into a floor fault, after about a minute.
#
# usage: bench/noisy-load.sh bin/dropsight AGENTS BACKGROUND SECONDS
set -u
bin=$(realpath "$1") agents=$2 background=$3 seconds=$4 each=${CORES:-4}
dir=$(mktemp -d -p /var/tmp) && cd "$dir" || exit 1
pids=()
trap 'kill $(jobs -rp) 2>/dev/null; wait; rm -rf "$dir"' EXIT
mapfile -t cpus < <(awk '/^Cpus_allowed_list/ {print $2}' /proc/self/status | tr , '\n' | while IFS=- read -r a b; do seq "$a" "${b:-$a}"; done)
on() { local IFS=,; if ((each)); then echo "${cpus[*]:$1:$2}"; else echo "${cpus[*]}"; fi; }

"$bin" init . >/dev/null && "$bin" lab load --print-topology --agents "$agents" >fleet.csv || exit 1
port=$((20000 + RANDOM % 8000))
nodes=("127.0.0.1:$port" "127.0.0.1:$((port + 1))" "127.0.0.1:$((port + 2))")
DROPSIGHT_COLLECTORS=$(IFS=,; echo "${nodes[*]}")
export DROPSIGHT_COLLECTORS
for i in 0 1 2; do
	taskset -c "$(on $((i * each)) "$each")" "$bin" collector --listen "${nodes[i]}" --peers "$DROPSIGHT_COLLECTORS" --data "data$i" \
		--credentials collector.pem --topology fleet.csv 2>"log$i" &
	pids+=($!)
done
ask() { "$bin" "$@" --credentials viewer.pem --json 2>/dev/null; }
until ask status >/dev/null; do sleep 0.5; done
taskset -c "$(on $((3 * each)) ${#cpus[@]})" "$bin" lab load --credentials agent.pem --viewer viewer.pem \
	--agents "$agents" --background "$background" --duration "${seconds}s" >result 2>&1 &
pids+=($!)

ticks() { awk '{print $14 + $15}' "/proc/$1/stat" 2>/dev/null; }
kill_leader() {
	local started leader
	started=$(ask findings --kind loss | awk -F'"' '/"severity"/ {s = $4} /"started"/ {t = $4} /^  }/ && s == "critical" {last = t} END {print last}')
	leader=$(ask status | awk -F'"' '/"leader":/ {print $4}')
	sleep "$(awk -v then="$(date -d "$started" +%s.%N)" -v now="$(date +%s.%N)" 'BEGIN {print 10 - (now - then - 1) % 10}')"
	kill -KILL "${pids[${leader##*:} - port]}"
}
sleep 30
for i in 0 1 2 3; do before[i]=$(ticks "${pids[i]}"); done
lag=0 began=$SECONDS
while ((SECONDS - began < seconds - 30)); do
	if [ -n "${KILL:-}" ] && ((SECONDS - began > 20)); then KILL= && kill_leader; fi
	lag=$(ask status | grep -o 'Findings are .* behind' | awk -v lag="$lag" '{lag = $3} END {print lag}')
	sleep 3
done
for i in 0 1 2; do
	[ -e "/proc/${pids[i]}" ] && awk -v i=$i -v t=$(($(ticks "${pids[i]}") - before[i])) -v s=$((SECONDS - began)) -v disk="$(du -sm data$i | cut -f1)" \
		'/^VmHWM/ {printf "collector %d   %.2f cores, at most %.1f GB of memory, %d MB on disk\n", i, t / s / 100, $2 / 2^20, disk}' "/proc/${pids[i]}/status"
done
echo "generator     $((($(ticks "${pids[3]}") - before[3]) / (SECONDS - began)))% of a core; the last lag over 5 s: $lag"
wait "${pids[3]}"
status=$?
grep -v '\.$' result
exit $status
