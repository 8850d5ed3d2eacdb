#!/bin/bash
# Grows three nodes to each number of ranges, and prints what depends on that number. See README.md.
#
#   ranges.sh NODE_CPUS RANGES...
#
# NODE_CPUS is like 0-3/4-7/8-11.
set -eu
IFS=/ read -ra cpus <<<"$1"
shift
seam=${SEAM:-seam} port=${PORT:-9100} seconds=${SECONDS_EACH:-10} pids=() have=0
dir=$(mktemp -d) counters=$(mktemp -d -p /dev/shm)
trap 'kill -KILL "${pids[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$dir" "$counters"' EXIT
export SEAM_ENDPOINTS=127.0.0.1:$port,127.0.0.1:$((port + 2)),127.0.0.1:$((port + 4)) SEAM_INSECURE=1

start() {
	mkdir -p "$counters/$1"
	taskset -c "${cpus[$1]}" "$seam" start --insecure --data "$dir/$1" --listen "127.0.0.1:$((port + 2 * $1))" --http "127.0.0.1:$((port + 2 * $1 + 1))" \
		--join "$SEAM_ENDPOINTS" --machine "m$1" --sync-counter-dir "$counters/$1" --set node.memory=2GiB --set range.merge-after=24h 2>>"$dir/$1.log" &
	pids[$1]=$!
}
get() { curl -s "http://127.0.0.1:$((port + 2 * $1 + 1))/$2"; }
ready() { for i; do until [ "$(get "$i" readyz)" = ok ]; do sleep 0.2; done; done; }
# A machine that loses power also loses its sync counter.
reboot() {
	for i; do kill -KILL "${pids[i]}" && { wait "${pids[i]}" 2>/dev/null || rm -r "${counters:?}/$i"; }; done
	[ $# = 3 ] || sleep 5
	began=$EPOCHREALTIME
	for i; do start "$i"; done
	[ -z "${PROFILE:-}" ] || (sleep "${PROFILE_AFTER:-2}" && get "$1" "debug/pprof/profile?seconds=5" >"$PROFILE.$#") &
	ready "$@"
}
timed() {
	began=$EPOCHREALTIME
	"${@:2}" >/dev/null
	awk "BEGIN { printf \"$1 %.3g s; \", $EPOCHREALTIME - $began }"
}
cpu() { for i in 0 1 2; do cat /proc/"${pids[i]}"/task/*/schedstat; done | awk '{ t += $1 } END { printf "%.0f", t }'; }
# cost prints the mean of the nodes' shares of a core.
cost() {
	before=$(cpu)
	sleep "$seconds"
	awk "BEGIN { printf \"$1 %.1f%%; \", ($(cpu) - $before) / 3e7 / $seconds }"
}
beside() {
	"${@:2}" >/dev/null 2>&1 &
	pids[3]=$!
	sleep 5
	cost "$1"
	kill "${pids[3]}"
}
split() { seq -f 'k%07g' $((have + 1)) "$1" | xargs "$seam" range split; }
fill() { seq -f 'k%07g' 1 30 | xargs -I{} "$seam" put {} 1; }

for i in 0 1 2; do start $i; done
until "$seam" init >/dev/null 2>&1; do sleep 0.3; done
ready 0 1 2
fill >/dev/null
for ranges; do
	printf '%s ranges: ' "$ranges"
	timed split split $((ranges - 1))
	have=$((ranges - 1))
	timed "all reboot" reboot 0 1 2 # which also spreads the leaders
	sleep "${REST:-15}"
	cost idle
	get 0 metrics | awk '$1 == "process_resident_memory_bytes" { printf "%.0f MiB; ", $2 / 1048576 }'
	timed status "$seam" status
	timed pin "$seam" pin create "p$ranges" --ttl 5s
	timed scan "$seam" scan '' '' --limit 10
	timed "over HTTP" get 0 'v1/scan?limit=10'
	beside "with a feed" "$seam" watch '' ''
	"$seam" backup --to "$dir/backup$ranges" --follow --detach >/dev/null 2>&1
	beside "with a backup" sleep 1h
	"$seam" backup stop "$dir/backup$ranges" >/dev/null 2>&1
	timed "one reboots" reboot 2
	echo
done
