#!/bin/bash
# Times a salvage and a restore on this machine, and checks that every key comes back with its value and timestamps.
#
#   salvage-time.sh ACCOUNTS [flags for seam start]
#
# Three nodes take a ledger. Two lose their disks, the third is salvaged, and three new nodes are restored.
# The clusters take turns in a folder under DATA, and need about 0.8 GB for each million accounts. The files
# go under FILES, and need 0.2 GB. SEAM names the program, and PORT the first of 12 ports.
set -euo pipefail
shopt -s inherit_errexit
accounts=$1 seed=$((RANDOM + 1))
. "$(dirname "$0")/timed-cluster.sh" "${@:2}"

# contents prints a checksum of all keys, values, timestamps and version counts, and how many bytes that covers.
# Each core scans one span, and the spans tile the keyspace.
contents() {
	local at i start="" end scan scans=() spans
	spans=$(nproc)
	at=$("$seam" pin create contents --ttl 1h --json | grep -oP '"timestamp":"\K[0-9]+')
	for ((i = 1; i <= spans; i++)); do
		end=""
		((i == spans)) || printf -v end 'ledger/%x/acct/%010d' "$seed" $((accounts * i / spans))
		("$seam" scan "$start" "$end" --at "$at" --json | cksum >"$data/$i.sum") &
		scans+=($!) start=$end
	done
	for scan in "${scans[@]}"; do wait "$scan"; done
	echo "$(cat "$data"/*.sum | cksum | cut -d' ' -f1) $(awk '{ n += $2 } END { printf "%.0f", n }' "$data"/*.sum)"
}

found 0 1 2
"$seam" bench ledger --seed "$seed" --accounts "$accounts" --ranges $((accounts / 200000 + 1)) --rate 5000 --duration 5s --request-ids --json >"$data/ledger.log" 2>&1
"$seam" check >"$data/check.log" # so the survivor has every write
before=$(contents)
echo "loaded and checked: $SECONDS s"
destroy 0 1

salvage=$({ time "$seam" salvage --to "$files" --yes >"$data/salvage.log" 2>&1; } 2>&1)
echo "salvage: $salvage s, to $(du -sh "$files" | cut -f1) of files"
destroy 2

found 3 4 5
restore=$({ time "$seam" restore --from "$files" >"$data/restore.log" 2>&1; } 2>&1)
echo "restore: $restore s. $(grep ^Restored "$data/restore.log")"
"$seam" open >"$data/open.log"
"$seam" check >"$data/check.log"
after=$(contents)
if [[ $after != "$before" ]]; then
	echo "WRONG: the contents were $before, and are $after"
	exit 1
fi
echo "$accounts accounts took $(awk "BEGIN { print $salvage + $restore }") s in all, and the contents are the same ($after)"
