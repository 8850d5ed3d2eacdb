#!/bin/bash
# Starts three nodes, splits the keyspace into RANGES, lets them go quiet, and
# prints the CPU that each node then uses over half a minute.
#
#   idle.sh [RANGES]
set -eu
ranges=${1:-8000} seconds=30 seam=${SEAM:-seam} pids=()
dir=$(mktemp -d)
trap 'kill -KILL "${pids[@]}"; wait 2>/dev/null; rm -rf "$dir"' EXIT
export SEAM_ENDPOINTS=127.0.0.1:9101,127.0.0.1:9102,127.0.0.1:9103 SEAM_INSECURE=1

for i in 1 2 3; do
	taskset -c $((4 * i - 4))-$((4 * i - 1)) "$seam" start --insecure --data "$dir/$i" --listen "127.0.0.1:910$i" \
		--join "$SEAM_ENDPOINTS" --machine "m$i" --set range.merge-after=1h 2>"$dir/$i.log" &
	pids+=($!)
done
sleep 1
"$seam" init >/dev/null
sleep 1
seq -f 'k%05g' 1 $((ranges - 1)) | xargs "$seam" range split >/dev/null
sleep 18 # for the leaders to spread out

ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; } # of 10 ms each
before=()
for pid in "${pids[@]}"; do before+=("$(ticks "$pid")"); done
sleep $seconds
for i in 0 1 2; do
	awk "BEGIN { printf \"node$((i + 1)): %.1f%% of a core\n\", ($(ticks "${pids[i]}") - ${before[i]}) / $seconds }"
done
