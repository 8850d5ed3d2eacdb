#!/bin/bash
# Measures one of the targets of docs/performance.md on 32 cores, after "job.sh build". It prints a line for each run.
#
#   targets.sh full        60 million accounts, through a pause and a restart (15 minutes, 80 GiB)
#   targets.sh restart     6 million, through a restart (3 minutes)
#   targets.sh rates       the same at rising rates (7 minutes); RATES overrides them
#   targets.sh secure      the same with TLS and request IDs (7 minutes)
#   targets.sh peak        the peak on three nodes of four cores, in turns with PostgreSQL (5 minutes)
#   targets.sh losses      five kills and five freezes at 330,000 ops/s (4 minutes)
#   targets.sh shapes      other traffic, at its peak and at a third of that (5 minutes)
#
# Further flags go to job.sh, after the target's own.
set -uo pipefail
target=${1:-} flags=("${@:2}") here=$(dirname "$0")

# job NAME SIZE [FLAGS] -- [THE DRIVER'S FLAGS]
job() {
	local name=$1 own=()
	shift
	while [[ $1 != -- ]]; do own+=("$1") && shift; done
	echo "$name: $("$here/job.sh" "${own[@]}" "${flags[@]}" "$@" 2>bin/bench/log | tail -n +3 | grep . || tail -3 bin/bench/log)"
}
restart=(full --accounts 6000000 --duration 60s --faults restart --fault-every 60s --fault-for 5s)

# shape NAME PART [THE DRIVER'S FLAGS] runs at one part in so many of the closed loop's rate. Only that run has the BURST.
shape() {
	local size=(large --accounts 300000 --ranges 1000 --faults none) peak
	peak=$(job "$1, peak" "${size[@]}" --rates 0 --duration 5s -- --settle 2s --concurrency 6000 "${@:3}" | grep -o 'ops/s=[0-9]*' | cut -d= -f2)
	job "$1, peak ${peak:-none}" "${size[@]}" --rates $((${peak:-$2} / $2)) --duration 15s -- --settle 2s "${@:3}" ${BURST:+--burst "$BURST"}
}

case $target in
full) job full full --duration 360s --timeline 30s -- --settle 15s ;;
restart) job restart "${restart[@]}" -- --settle 10s ;;
rates) for rate in ${RATES:-450000 550000 700000}; do job "$rate" "${restart[@]}" --rates "$rate" -- --settle 10s; done ;;
secure) for rate in ${RATES:-360000 440000 560000}; do job "$rate" "${restart[@]}" --rates "$rate" --systems seam-tls -- --settle 10s --request-ids; done ;;
peak)
	for _ in 1 2 3; do
		job seam peak -- --settle 3s --concurrency 6000
		SECONDS_EACH=10 "$here/transfers.sh" postgres-ledger 0
	done
	;;
losses) for fault in kill freeze; do job "$fault" large --accounts 6000000 --rates 330000 --faults $fault --duration 72s -- --settle 5s; done ;;
shapes)
	shape large 3 --large 0.3
	BURST=10 shape bursts 16 # a burst has 5.3 times the mean rate
	shape reshapes 3 --reshape-rate 30
	shape clients 3 --clients 64
	shape even 3 --skew 0
	shape house 3 --house 0.5
	;;
*)
	sed -n '2,12s/^# \?//p' "$0" >&2
	exit 2
	;;
esac
