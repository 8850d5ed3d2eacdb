#!/usr/bin/env bash
# Measures payments from one process of each language, on three nodes with TLS, and prints a line for each.
#
#   bench.sh INSTALLED [CASE...]
#
# INSTALLED is a folder that install.sh has filled. A case is go, node, tasks or threads, a colon, and the number of
# payments in flight. With ":N" after that, node N is frozen half way through. The nodes get CORES (4) each from FIRST_CPU
# on (0), and the client gets CLIENT_CPUS (12-15). SEAM names a program to use in place of building one.
set -euo pipefail
installed=$(realpath "$1") seconds=${SECONDS_EACH:-10} cores=${CORES:-4} port=${PORT:-9200} pids=()
shift
(($#)) || set -- go:1024 node:1024 node:4096 tasks:512 threads:128
cd "$(dirname "$0")/.."
mkdir -p bin/bench
dir=$(mktemp -d "$PWD/bin/bench/clients-XXXX")
trap 'kill -KILL "${pids[@]}"; wait 2>/dev/null; rm -rf "$dir"' EXIT
[[ ${SEAM:-} ]] || go build -buildvcs=false -o "${SEAM:=$dir/seam}" ./cmd/seam

SEAM_ENDPOINTS=$(seq -s, -f '127.0.0.1:%g' $((port + 1)) $((port + 3)))
export SEAM_ENDPOINTS SEAM_CERTS=$dir/certs
"$SEAM" certs --dir "$SEAM_CERTS" 127.0.0.1 >/dev/null 2>&1
for i in 1 2 3; do
	first=$((${FIRST_CPU:-0} + cores * (i - 1)))
	taskset -c "$first-$((first + cores - 1))" "$SEAM" start --certs "$SEAM_CERTS" --data "$dir/$i" --listen "127.0.0.1:$((port + i))" \
		--http "127.0.0.1:$((port + 50 + i))" --join "$SEAM_ENDPOINTS" --machine "m$i" 2>"$dir/$i.log" &
	pids+=($!)
done
until "$SEAM" init >/dev/null 2>&1; do sleep 0.2; done
sleep 3

for case; do
	IFS=: read -r client flight frozen <<<"$case"
	case $client in
	go) run=("$SEAM" bench transfers --json --accounts 10000 --ranges 1 --journal-ranges 1 --rate 0 --warm-up 1s --duration "${seconds}s" --concurrency "$flight") ;;
	node) run=(node "$installed/node/bench.js" "$seconds" "$flight") ;;
	*) run=("$installed/venv/bin/python" "$installed/python/bench.py" "$client" "$seconds" "$flight") ;;
	esac
	taskset -c "${CLIENT_CPUS:-12-15}" "${run[@]}" 2>&1 >"$dir/report" | while read -r line; do
		echo "$line" >>"$dir/errors"
		[[ $line != running* || -z $frozen ]] || { sleep $((seconds / 2)) && kill -STOP "${pids[frozen - 1]}" && frozen=; }
	done || { cat "$dir/errors" >&2 && exit 1; }
	[[ -z $frozen ]] || { kill -CONT "${pids[frozen - 1]}" && sleep 3; }
	if [[ $client == go ]]; then
		echo "$case" $(grep -oE '"(ops_per_s|wrong_answers|errors|p50_ms|p99_ms|max_ms)":[0-9]*(\.[0-9])?' "$dir/report" | head -6 | tr -d '"' | tr : =)
	else
		echo "$case $(<"$dir/report")"
	fi
done
