#!/bin/bash
# Takes the page cache away from the server on this machine while it is under load, and
# records what that does. Run it as root beside servers.sh, on a machine with no swap,
# before "seam bench ledger --reuse --period 20s" begins its traffic.
#
#   cold.sh DATA HTTP-ADDRESS CACHE-MIB WARM COLD [COMMAND...]
#
# It reads DATA into the page cache, and waits for the traffic. For WARM seconds it does
# nothing. For the next COLD it keeps the page cache to about CACHE-MIB, by filling memory with
# a file. COMMAND, such as lag.sh, starts with the traffic. Every 10 s it prints a line of figures.
# WARM_MIB is the memory left at first, for the server and all of its data: 7000 by default.
set -u
data=$1 http=$2 cache=$3 warm=$4 cold=$5
shift 5
ballast=$(mktemp -d)
mount -t tmpfs -o size=100% tmpfs "$ballast"
trap 'umount "$ballast"; rmdir "$ballast"' EXIT

metric() { awk -v name="$1" '$1 == name { printf "%.0f", $2; found = 1 } END { if (!found) printf 0 }' <<<"$metrics"; }
scrape() { metrics=$(curl -sf -m 1 "http://$http/metrics"); }
# The kernel keeps some memory free, which is no use as a cache.
spare() { awk '/^(Active|Inactive)\(file\)/ { file += $2 } /^MemFree/ { free = $2 } END { printf "%d %d", file / 1024, free / 1024 }' /proc/meminfo; }
reserved=$(awk '$1 == "high" { pages += $2 } END { printf "%d", pages / 256 }' /proc/zoneinfo)

held=0
leave() { # MiB of page cache
	read -r file free <<<"$(spare)"
	local excess=$((file + (free > reserved ? free - reserved : 0) - $1))
	((excess > 1024)) && excess=1024
	if ((excess > 32)); then
		nice fallocate -o "${held}M" -l "${excess}M" "$ballast/file" && held=$((held + excess))
	elif ((excess < -32 && held + excess > 0)); then
		truncate -s "$((held + excess))M" "$ballast/file" && held=$((held + excess))
	fi
}

report() { # The counters are totals.
	scrape
	read -r file _ <<<"$(spare)"
	pid=$(pgrep -nf -- "--data $data")
	echo "$(date +%s) $1 $file $(($(metric process_resident_memory_bytes) >> 20)) $(du -sm "$data" 2>/dev/null | cut -f1)" \
		"$(awk '{ print ($14 + $15) / 100 }' "/proc/$pid/stat") $(awk '/^read_bytes/ { printf "%d", $2 / 2^20 }' "/proc/$pid/io")" \
		"$(awk -v disk="$(basename "$(findmnt -no SOURCE -T "$data")")" '$3 == disk { print $4, $7 }' /proc/diskstats)" \
		"$(metric seam_fetches_total) $(metric seam_snapshots_applied_total)" \
		"$(awk '$1 == "cpu" { print ($2 + $3 + $4 + $7 + $8) / 100, $9 / 100 }' /proc/stat)"
}

# Filling memory is work, so most is done beforehand.
for _ in {1..32}; do leave "${WARM_MIB:-7000}"; done
scrape
before=$(metric seam_follower_reads_total)
while scrape || true; (($(metric seam_follower_reads_total) < before + 500)); do
	((SECONDS % 5)) || find "$data" -name '*.sst' -exec cat {} + >/dev/null 2>&1
	sleep 0.2
done
(($# == 0)) || "$@" >&2 &

echo "time phase cache-MiB memory-MiB disk-MiB CPU-s read-MiB disk-reads disk-read-ms fetches snapshots busy-s stolen-s"
for ((SECONDS = 0, next = 0; SECONDS < warm + cold; )); do
	phase=warm
	((SECONDS < warm)) || { phase=cold && leave "$cache"; }
	((SECONDS < next)) || { report $phase && next=$((next + 10)); }
	sleep 0.5
done
report cold
