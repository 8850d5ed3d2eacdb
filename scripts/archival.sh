#!/bin/bash
# Loads GIGABYTES into a running cluster, archives them under the ledger's
# traffic, and reports what that costs in the SECONDS that follow.
#
#   archival.sh OUT GIGABYTES SECONDS ADDRESS...
#
# List every server; each one's HTTP port is one above its address's, as servers.sh
# has it. With 0 gigabytes it archives what an earlier run with 0 seconds has loaded.
#
# TO is the place for the archive (OUT/archive), which needs room for about half the gigabytes.
# PAUSE and RESUME are commands that stop and continue one server, which must not be
# the first. It is away from just before the archival for AWAY seconds (100), so it misses
# the first merges and returns while the deleted data is still history. RATE is the
# traffic in requests a second (5000). SEAM names the program. Details are kept in OUT.
#
# PAUSE is off by default, as only the caller knows how to stop a server. Set it to measure a return by snapshots:
# the paused one of three was sent 5,072 MB, and at most 532 MB were staged (journal/decisions/archival.md).
set -eu
out=$1 gigabytes=$2 seconds=$3
shift 3
seam=${SEAM:-seam}
export SEAM_INSECURE=1 SEAM_ENDPOINTS=$1
mkdir -p "$out"
rm -f "$out"/samples.*

# An account is about 200 bytes. Seed 1 puts them all under ledger/1/.
accounts=$(awk "BEGIN { printf \"%d\", $gigabytes * 5e6 }")
if ((accounts > 0)); then
	"$seam" bench ledger --seed 1 --accounts "$accounts" --ranges $((accounts / 200000 + 1)) --request-timeout 2m \
		--duration 1s --rate 100 --json >"$out/load.json" 2>"$out/load.log"
fi
((seconds > 0)) || exit 0

# sample prints a line several times a second: the time, and a server's disk, staged and sent
# bytes, merges, and subsumed replicas.
sample() {
	while :; do
		curl -sm 2 "${1%:*}:$((${1##*:} + 1))/metrics" | awk -v now="$EPOCHREALTIME" '
			{ m[$1] = $2 }
			END { if (NR) printf "%.1f %.0f %.0f %.0f %d %d\n", now, m["seam_engine_disk_bytes"] + m["seam_log_bytes"],
				m["seam_snapshot_staged_bytes"], m["seam_peer_sent_bytes_total{lane=\"bulk\"}"],
				m["seam_merges_total"], m["seam_replicas_subsumed_total"] }'
		sleep 0.2
	done
}
ranges() { "$seam" range list --json | grep -o '"live_bytes": *[0-9]*' | awk -F: '{ n += $2 } END { printf "%d ranges with %.2f GB live", NR, n / 1e9 }'; }

"$seam" bench ledger --rate "${RATE:-5000}" --duration "$((seconds + 20))s" --json >"$out/traffic.json" 2>"$out/traffic.log" &
traffic=$!
sleep 20
samplers=()
for addr; do
	sample "$addr" >"$out/samples.$addr" &
	samplers+=($!)
done
trap 'kill "${samplers[@]}"; eval "${RESUME:-}"' EXIT
before=$(ranges)
sleep 1
eval "${PAUSE:-}"
deleted=$EPOCHREALTIME
"$seam" archive --prefix ledger/1/ --to "${TO:-$out/archive}" >"$out/archive.log"
if [[ ${PAUSE:-} ]]; then
	sleep "${AWAY:-100}"
	eval "$RESUME"
fi
status=0
wait $traffic || status=$?

echo "$before became $(ranges). Sizes are in MB, and times in seconds after the archival began."
# The space counts as back once nine tenths of all that comes back has.
awk -v deleted="$deleted" '
	function report(   i, back) {
		for (i = n; i > 0 && disk[i] <= disk[n] + (disk[1] - disk[n]) / 10; i--) back = at[i]
		printf "%-22s %7d %7d %7d %7d %7d %8d %7d\n", name, disk[1], peak, disk[n], staged, sent, subsumed, back
		moved += sent
	}
	BEGIN { printf "%-22s %7s %7s %7s %7s %7s %8s %7s\n", "server", "disk", "peak", "at end", "staged", "sent", "subsumed", "back at" }
	FNR == 1 { if (n) report(); name = FILENAME; sub(/.*samples\./, "", name); n = peak = staged = 0; sent0 = $4; merges = $5; subsumed0 = $6 }
	{
		at[++n] = $1 - deleted; disk[n] = $2 / 1e6; sent = ($4 - sent0) / 1e6; subsumed = $6 - subsumed0
		if (disk[n] > peak) peak = disk[n]
		if ($3 / 1e6 > staged) staged = $3 / 1e6
		if ($5 > merges) { total += $5 - merges; merges = $5; if (at[n] > last) last = at[n] }
	}
	END { report(); printf "%d MB were moved. The last of %d merges was at %d.\n", moved, total, last }
' "$out"/samples.*
cat "$out/traffic.json"
"$seam" check --timeout 5m
exit $status
