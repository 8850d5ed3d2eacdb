#!/bin/bash
# Runs many nodes on this machine, in three zones, and prints a line for each step. See README.md.
#
#   crowd.sh NODES [STEP...]
#
# The steps are split, rest, idle, go, etcd, freeze and reboot. Any other is run as a command.
set -eu
nodes=$1 seam=${SEAM:-seam} port=${PORT:-9100} pids=()
shift
[ $# -gt 0 ] || set -- split rest idle go etcd freeze reboot
dir=$(mktemp -d)
trap 'kill -KILL "${pids[@]}"; wait 2>/dev/null; rm -rf "$dir" "$counters"' EXIT
counters=$(mktemp -d -p /dev/shm)
all=$(seq -s, -f 127.0.0.1:%g "$port" 2 $((port + 2 * nodes - 2)))
export SEAM_ENDPOINTS=127.0.0.1:$port,127.0.0.1:$((port + 2)),127.0.0.1:$((port + 4)) SEAM_INSECURE=1

start() {
	for ((i = 0; i < nodes; i++)); do
		"$seam" start --insecure --data "$dir/$i" --listen "127.0.0.1:$((port + 2 * i))" --http "127.0.0.1:$((port + 2 * i + 1))" \
			--join "$SEAM_ENDPOINTS" --machine "m$i" --zone "z$((i % 3))" --sync-counter-dir "$counters" \
			--set node.memory=512MiB --set range.merge-after=1h 2>>"$dir/$i.log" &
		pids[i]=$!
	done
}
each() { curl -s --parallel --no-progress-meter "${@:2}" "http://127.0.0.1:[$((port + 1))-$((port + 2 * nodes - 1)):2]/$1"; }
ready() { until [ "$(each readyz | grep -c '^ok$')" = "$nodes" ]; do sleep 0.5; done; }
# The time on a processor, in ns. That of /proc/PID/stat is sampled, and misses short wake-ups.
cpu() { for pid in "${pids[@]}"; do echo /proc/"$pid"/task/*/schedstat; done | xargs cat 2>/dev/null | awk '{ t += $1 } END { printf "%.0f", t }'; }
# The median and the greatest of a metric.
spread() { awk -v name="$1" -v unit="${2:-1}" '$1 == name { printf "%.0f\n", $2 / unit }' "$dir"/metrics* | sort -n | awk '{ v[NR] = $1 } END { print v[int((NR + 1) / 2)] "/" v[NR] }'; }
ledger() {
	"$seam" bench ledger --json --seed 1 --reuse --accounts $((100 * nodes)) --ranges $((3 * nodes)) --duration 8s "$@" >"$dir/report" 2>"$dir/errors" || tail -n1 "$dir/errors"
	jq -j '"\(.ops_per_s | floor) ops/s, \(.errors) errors, \(.wrong_answers) wrong, write p99 \(.write.p99_ms | floor) max \(.write.max_ms | floor) ms, read p99 \(.read.p99_ms | floor); "' "$dir/report"
}

step() {
	case $1 in
	form) start && until "$seam" init >/dev/null 2>&1; do sleep 0.5; done && ready ;;
	split) seq -f 'k%06g' 1 $((27 * nodes - 1)) | xargs "$seam" range split >/dev/null ;;
	rest) sleep "${REST:-60}" ;;
	idle) sleep 5 ;;
	go) ledger --rate $((20 * nodes)) ;;
	etcd) ledger --rate $((5 * nodes)) --api etcd --endpoints "$all" ;;
	freeze)
		mapfile -t zone < <(printf '%s\n' "${pids[@]}" | sed -n '2~3p')
		(sleep 3 && kill -STOP "${zone[@]}" && sleep 4 && kill -CONT "${zone[@]}") &
		ledger --rate $((20 * nodes)) --duration 12s
		;;
	reboot) kill -KILL "${pids[@]}" && { wait 2>/dev/null; } && rm -f "$counters"/* && before=0 && start && ready ;;
	*) eval "$1" ;;
	esac
}

for name in form "$@"; do
	began=$EPOCHREALTIME before=$(cpu)
	printf '%s: ' "${name%% *}"
	step "$name"
	awk "BEGIN { s = $EPOCHREALTIME - $began; printf \"%.1f s, %.2f cores\", s, ($(cpu) - $before) / 1e9 / s }"
	each metrics -o "$dir/metrics#1"
	echo "; replicas $(spread seam_replicas), peers $(spread 'seam_peer_connections{lane="store"}'), files $(spread process_open_fds)," \
		"MiB $(spread process_resident_memory_bytes 1048576), failovers $(spread seam_failovers_total)"
done
