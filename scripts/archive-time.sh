#!/bin/bash
# Times "seam archive" and "seam archive cat" of ENTRIES keys of about 200 bytes, on three local nodes. It also gives the
# ledger's latency at RATE requests a second, in 10 s without an archival and in 10 s that begin with one.
#
#   archive-time.sh ENTRIES RATE [FLAGS OF seam local]
#
# SEAM names the program, TO the place (a new folder), and ARCHIVE_RATE the command's --rate.
set -euo pipefail
entries=$1 rate=$2
shift 2
seam=${SEAM:-seam} dir=$(mktemp -d)
to=${TO:-$dir/archive}
export SEAM_INSECURE=1 SEAM_ENDPOINTS=127.0.0.1:7400
"$seam" local --port 7400 "$@" </dev/null >"$dir/local.log" 2>&1 &
cluster=$!
trap 'kill $cluster; wait; rm -rf "$dir"' EXIT
until "$seam" put ready 1 >/dev/null 2>&1; do sleep 0.5; done

"$seam" bench ledger --seed 1 --accounts "$entries" --ranges $((entries / 200000 + 1)) --request-timeout 2m --duration 1s --rate 100 >/dev/null 2>&1
traffic() { "$seam" bench ledger --seed 2 --accounts 100000 --ranges 24 --rate "$rate" --json "$@" 2>/dev/null | jq -c '{errors, wrong_answers, write, read} | .write |= [.p50_ms, .p99_ms, .p999_ms] | .read |= [.p50_ms, .p99_ms]'; }
traffic --duration 10s >/dev/null
echo "calm: $(traffic --reuse --duration 10s)"
before=$("$seam" export --prefix ledger/1/ | sha256sum)
echo "archiving: $(traffic --reuse --duration 10s)" &
beside=$!
sleep 1
TIMEFORMAT='took %R s'
time "$seam" archive --prefix ledger/1/ --to "$to" ${ARCHIVE_RATE:+--rate "$ARCHIVE_RATE"}
wait $beside
time [ "$("$seam" archive cat --from "$to" --prefix ledger/1/ | sha256sum)" = "$before" ]
[ -z "$("$seam" scan --prefix ledger/1/ --limit 1)" ]
