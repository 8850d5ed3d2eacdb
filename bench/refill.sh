#!/bin/bash
# Loads a ledger, destroys the last node beside its traffic, and times the repair. See README.md.
#
#   refill.sh NODE_CPUS DRIVER_CPUS ACCOUNTS RATE [SETTING...]
#
# NODE_CPUS is like 0-3/4-7/8-11. Of three nodes the last starts again with an empty disk, and of more it stays away.
set -eu
IFS=/ read -ra cpus <<<"$1"
driver=$2 accounts=$3 rate=$4 seam=${SEAM:-seam} port=${PORT:-9100} pids=() nodes=${#cpus[@]}
shift 4
sets=("${@/#/--set=}") last=$((nodes - 1))
dir=$(mktemp -d) counters=$(mktemp -d -p /dev/shm)
trap 'kill -KILL "${pids[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$dir" "$counters"' EXIT
export SEAM_ENDPOINTS=127.0.0.1:$port,127.0.0.1:$((port + 2)) SEAM_INSECURE=1

start() {
	taskset -c "${cpus[$1]}" "$seam" start --insecure --data "$dir/$1" --listen "127.0.0.1:$((port + 2 * $1))" --http "127.0.0.1:$((port + 2 * $1 + 1))" \
		--join "$SEAM_ENDPOINTS" --machine "m$1" --zone "z$(($1 % 3))" --sync-counter-dir "$counters" --set node.dead-after=2s "${sets[@]}" 2>>"$dir/$1.log" &
	pids[$1]=$!
}
get() { curl -s "http://127.0.0.1:$((port + 2 * $1 + 1))/$2"; }
metric() { get "$1" metrics | awk -v name="$2" '$1 == name { printf "%.0f", $2 }'; }
sent() { for ((i = 0; i < last; i++)); do get $i metrics; done | awk '$1 == "seam_peer_sent_bytes_total{lane=\"bulk\"}" { n += $2 } END { printf "%.0f", n }'; }
ledger() { exec taskset -c "$driver" "$seam" bench ledger --seed 1 --reuse --accounts "$accounts" --rate "$rate" --span-entries 1 "$@"; }
short() { "$seam" status --json | jq -e '.under_replicated > 0' >/dev/null; }
# The median and the worst of the write p99s of some seconds.
p99() { awk -v from="$1" -v to="$2" '$1 + 0 > from && $1 + 0 <= to + 1 { print $3 }' "$dir/seconds" | sort -n | awk '{ v[NR] = $1 } END { print v[int((NR + 1) / 2)] "/" v[NR] }'; }

for ((i = 0; i < nodes; i++)); do start $i; done
until "$seam" init >/dev/null 2>&1; do sleep 0.3; done
until [ "$(get $last readyz)" = ok ]; do sleep 0.3; done
(ledger --ranges "${RANGES:-48}" --duration 1s --settle "${SETTLE:-5s}" >/dev/null 2>&1)
ledger --duration 20m --each-second >"$dir/seconds" 2>&1 &
pids+=($!)
until [ "$(grep -c '^[0-9]\{10\}' "$dir/seconds")" -ge 8 ]; do sleep 0.5; done
calm=$EPOCHSECONDS
kill -KILL "${pids[last]}" && { wait "${pids[last]}" 2>/dev/null || rm -rf "${dir:?}/$last"; }
bytes=$(sent)
[ "$nodes" -gt 3 ] || start $last
until short; do sleep 0.1; done
began=$EPOCHREALTIME
[ -z "${PROFILE:-}" ] || for i in 0 $last; do get "$i" "debug/pprof/profile?seconds=2" >"$PROFILE.$i" & done
while short; do sleep 0.2; done
took=$(awk "BEGIN { printf \"%.1f\", $EPOCHREALTIME - $began }") bytes=$(($(sent) - bytes))
sleep 2
echo "$((bytes / 1000000)) MB in $took s: $(awk "BEGIN { printf \"%.0f\", $bytes / 1e6 / $took }") MB/s;" \
	"write p99 calm $(p99 $((calm - 7)) $((calm - 2))), refilling $(p99 $((${began%.*} + 1)) $((EPOCHSECONDS - 2))) ms;" \
	"rested $(for ((i = 0; i < nodes; i++)); do printf '%s ' "$(metric $i seam_background_rest_seconds_total)"; done)s," \
	"received $(for ((i = 0; i < nodes; i++)); do printf '%s ' "$(metric $i seam_snapshots_applied_total)"; done)"
