#!/bin/bash
# Runs mixtures of traffic on three nodes of four cores, after "job.sh build". It prints a line for each, and needs 16 cores.
#
#   mixtures.sh all|NAME[,NAME...] [FLAGS OF bench]
#
# Ranges split at 4 MiB, archival empties them, and one node is drained and paused.
#
#   light       10,000 ops/s; a tenth of the values have 1 to 64 KiB
#   documents   30,000 ops/s; three values in ten are large, so ranges split all the time
#   queue       the same, with all the journal's entries at one moving tail
#   spikes      40,000 ops/s with bursts of three times that; few large values, and a hot key
#   churn       40,000 ops/s; a tenth are large, and the busiest ranges are split and merged 20 times a second
#   etcd        15,000 ops/s through etcd's API; a tenth are large
set -uo pipefail
names=${1:-} flags=("${@:2}")
[[ $names == all ]] && names=light,documents,queue,spikes,churn,etcd

# mixture RATE ACCOUNTS [FLAGS OF bench] -- [THE DRIVER'S FLAGS]
mixture() {
	local own=(--rates "$1" --accounts "$2")
	shift 2
	while [[ $1 != -- ]]; do own+=("$1") && shift; done
	"$(dirname "$0")/job.sh" peak --driver-cpus 12-15 --ranges 24 --set range.max-bytes=4MiB --set range.min-bytes=1MiB \
		--duration 30s --faults pause --fault-every 30s "${own[@]}" "${flags[@]}" "$@" --settle 3s 2>bin/bench/log | tail -n +3 | grep . || tail -3 bin/bench/log
}

for name in ${names//,/ }; do
	case $name in
	light) line=$(mixture 10000 50000 -- --large 0.1) ;;
	documents) line=$(mixture 30000 30000 -- --large 0.3 --span-entries 300) ;;
	queue) line=$(mixture 30000 30000 -- --large 0.3 --span-entries 300 --tail 1) ;;
	spikes) line=$(mixture 40000 300000 --hot-rate 2000 -- --large 0.02 --burst 4) ;;
	churn) line=$(mixture 40000 100000 -- --large 0.1 --reshape-rate 20 --span-entries 500) ;;
	etcd) line=$(mixture 15000 50000 --systems seam-etcd -- --large 0.1) ;;
	*) names= && break ;;
	esac
	echo "$name: $line"
done
if [[ -z $names ]]; then
	sed -n '2,13s/^# \?//p' "$0" >&2
	exit 2
fi
