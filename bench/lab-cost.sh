#!/usr/bin/env bash
# Plays a scenario, and prints what it cost for MEASURE_SECONDS (10) from its 2nd second on, what the lab
# dropped, the busy cores throughout, and the findings by kind.
# The machine's figures are for the cores that this script may use.
#
# usage: bench/lab-cost.sh bin/dropsight scenarios/large/1000-quiet.yaml [OUT]
set -u
seconds=${MEASURE_SECONDS:-10}
out=${3:-$(mktemp -d)}
[ $# -gt 2 ] || trap 'rm -rf "$out"' EXIT
mkdir -p "$out" && : >"$out/output"
"$1" lab run "$2" --out "$out" >"$out/output" 2>&1 &
launcher=$!
trap 'kill $launcher; wait $launcher; exit 1' INT TERM
until grep -q 'All agents are probing' "$out/output"; do
	kill -0 $launcher 2>/dev/null || { cat "$out/output" && exit 1; }
	sleep 0.2
done
grep 'All agents' "$out/output"
lab=$(pgrep -P $launcher)
agents=$(pgrep -P "$lab" -f '^dropsight agent') collectors=$(pgrep -P "$lab" -f '^dropsight collector')
cpus=$(awk '/^Cpus_allowed_list/ {print $2}' /proc/self/status)

# Prints running totals, with times in seconds.
totals() {
	echo "seconds $(awk '{print $1}' /proc/uptime)"
	awk -v cpus="$cpus" '
		BEGIN { for (i = split(cpus, spans, ","); i; i--) { n = split(spans[i], ends, "-"); for (c = ends[1]; c <= ends[n]; c++) ours[c] } }
		/^cpu[0-9]/ && substr($1, 4) in ours { idle += $5 + $6; stolen += $9; count++ }
		$1 ~ /^(LOC|RES|CAL):/ { for (c in ours) irq[$1 == "LOC:"] += $(c + 2) }
		$1 == "ctxt" { switches = $2 }
		END { printf "cores %d\nidle %.2f\nstolen %.2f\ntimers %.0f\nipis %.0f\nswitches %.0f\n", count, idle / 100, stolen / 100, irq[1], irq[0], switches }
	' /proc/stat /proc/interrupts
	for group in lab agents collectors; do
		printf '/proc/%s/stat\n' ${!group} | xargs cat 2>/dev/null | awk -v g=$group '{t += $14 + $15} END {printf "%s %.2f\n", g, t / 100}'
	done
}
# Prints the time, the cores, their idle time, and the cores of the busiest collector, until the events are over.
sample() {
	local pid ticks most
	local -A had
	until grep -qE 'events are over|^(OK|FAILED)' "$out/output" || ! kill -0 $launcher 2>/dev/null; do
		most=0
		for pid in $(pgrep -P "$lab" -f '^dropsight collector'); do
			ticks=$(awk '{print $14 + $15}' /proc/$pid/stat)
			most=$((ticks - ${had[$pid]:-0} > most ? ticks - ${had[$pid]:-0} : most)) had[$pid]=$ticks
		done
		totals | awk -v most=$most '{v[$1] = $2} END {print v["seconds"], v["cores"], v["idle"], most / 500}'
		sleep 5
	done
}
sample >"$out/samples" 2>/dev/null &
sampler=$!
grep -m1 'model name' /proc/cpuinfo | cut -d: -f2- | xargs echo "Linux $(uname -r), family $(awk '/^cpu family/ {print $4; exit}' /proc/cpuinfo),"
sleep 2
before=$(totals)
sleep "$seconds"
paste <(echo "$before") <(totals) | awk '{d[$1] = $4 - $2; now[$1] = $4} END {
	s = d["seconds"]
	printf "A second: %.0f timer interrupts, %.0f from other cores, %.0f context switches\n", d["timers"] / s, d["ipis"] / s, d["switches"] / s
	printf "Cores: lab %.2f, agents %.2f, collectors %.2f, stolen %.2f; busy %.2f of %d\n",
		d["lab"] / s, d["agents"] / s, d["collectors"] / s, d["stolen"] / s, now["cores"] - d["idle"] / s, now["cores"]
}'
wait $launcher $sampler
awk 'NR > 1 {busy = busy sprintf(" %.0f", $2 - ($3 - idle) / ($1 - at)); top = top sprintf(" %.1f", $4)} {at = $1; idle = $3}
	END {print "Every 5 s, busy cores:" busy; print "and the busiest collector:" top}' "$out/samples"

grep -E '^(Faults|False|Fabric|Median|OK|FAILED|dropsight:|- the lab)' "$out/output"
grep '"lab_stalls"' "$out/score.json" | tr -d '", '
awk -F'"' '/^    "kind"/ {kind = $4} /^    "cause"/ {kind = kind "/" $4} /^  }/ {n[kind]++}
	END {printf "Findings:"; for (k in n) printf " %d %s", n[k], k; print ""}' "$out/findings.json"
