#!/bin/bash
# Measures a standby's lag beside a ledger on this machine, kills the first cluster under load, and times "seam open".
# It then checks that the standby has what a restore of its time has.
#
#   standby-time.sh ACCOUNTS WRITES_A_SECOND SECONDS [flags for seam start]
#
# Each cluster has three nodes. SEAM, DATA and FILES are as for backup-time.sh, and PORT is the first of 12 ports.
set -euo pipefail
shopt -s inherit_errexit
accounts=$1 writes=$2 seconds=$3
shift 3
. "$(dirname "$0")/timed-cluster.sh"

metric() { curl -s "127.0.0.1:$((port + 2 * $1 + 1))/metrics" | awk -v name="$2" '$1 == name { printf "%.1f\n", $2 }'; }
written() { for i in 0 1 2; do metric $i seam_writes_total; done | awk '{ n += $1 } END { printf "%d\n", n }'; }
standby_ticks() { for i in 3 4 5; do cat "/proc/${pids[i]}/stat"; done | awk '{ n += $14 + $15 } END { print n }'; }
field() { sed -n "s/.*\"$1\": *\"\?\([0-9]*\).*/\1/p" | head -1; }

go -C "$(dirname "$0")" build -buildvcs=false -o "$data/accounts" ./accounts
found 3 4 5
standby=$SEAM_ENDPOINTS
found 0 1 2
ledger=("$seam" bench ledger --seed 1 --reuse --accounts "$accounts" --ranges 100 --span-entries 1)
"${ledger[@]}" --rate 1000 --duration 1s >"$data/load.log" 2>&1
"$seam" backup --to "$files/place" --follow --detach >"$data/backup.log" 2>&1
"$seam" restore --endpoints "$standby" --from "$files/place" --follow >"$data/follow.log" 2>&1 &
pids[6]=$!
until grep -q follows "$data/follow.log"; do
	kill -0 "${pids[6]}"
	sleep 0.2
done
"${ledger[@]}" --rate $((writes * 11 / 3)) --duration $((seconds + 60))s >"$data/ledger.log" 2>&1 &
pids[7]=$!
for ((loaded = $(written); $(written) < loaded + 5 * writes; )); do
	kill -0 "${pids[7]}"
	sleep 0.2
done
began=$(date +%s%N) before=$(written) ticks=$(standby_ticks)
for ((end = SECONDS + seconds; SECONDS < end; )); do
	echo "$(metric 3 seam_standby_lag_seconds) $(metric 0 seam_backup_follow_lag_seconds)"
	sleep 0.25
done >"$data/lags"
spread() { sort -n | awk '{ v[NR] = $1 } END { printf "least %s, median %s, most %s", v[1], v[int((NR + 1) / 2)], v[NR] }'; }
echo "writes a second: $((($(written) - before) * 1000 / (($(date +%s%N) - began) / 1000000)))"
echo "the standby's nodes took $((($(standby_ticks) - ticks) / seconds))% of a core in all"
echo "the standby's lag, s: $(cut -d' ' -f1 "$data/lags" | spread)"
echo "the backup's own, s: $(cut -d' ' -f2 "$data/lags" | spread)"

died=$(date +%s%N)
destroy 0 1 2 7
SEAM_ENDPOINTS=$standby
opening=$({ time { "$seam" open --json >"$data/open.log" 2>&1 && "$seam" scan --prefix ledger/ --limit 1 >/dev/null; }; } 2>&1)
at=$(field timestamp <"$data/open.log")
echo "opened in $opening s, as of $(((died - at) / 1000000)) ms before the first cluster died"
"$seam" config set backup.rate=4GiB >/dev/null
"$seam" backup --to "$files/opened" >"$data/backup.log" 2>&1
before=$("$data/accounts" "$files/place") after=$("$data/accounts" "$files/opened")
if [[ $after != "$before" ]]; then
	echo "WRONG: the place has $before, and the standby $after"
	exit 1
fi
echo "the contents are the same ($after)"
