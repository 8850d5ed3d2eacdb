#!/bin/bash
# Measures transfers on three servers of four cores each, on this machine, with fsync on and
# every commit on a majority. Prints a line for each rate; 0 is a closed loop.
#
#   transfers.sh seam|postgres|postgres-batched RATE[,RATE...] [FLAGS FOR THE DRIVER]
#   transfers.sh postgres-ledger 0 [FLAGS]   the main job's mix in place of transfers, to compare with "job.sh peak"
#
# The servers get twelve CPUs from FIRST_CPU on (0), and the driver DRIVER_CPUS (12-19). Their data
# goes under DATA (../bin/bench), which must be on a real disk with 8 GB free. SEAM and POSTGRES_DRIVER name
# programs to use in place of building them. NODES (3) and CORES (4) change Seam's cluster, and FAULT=KILL or STOP
# sends that signal to its coordinator, half way through. PROFILE names a file for that node's CPU profile.
# PostgreSQL is Debian's package "postgresql".
set -euo pipefail
cd "$(dirname "$0")"
system=$1 rates=$2 first=${FIRST_CPU:-0} seconds=${SECONDS_EACH:-20} pids=() as=()
nodes=${NODES:-3} cores=${CORES:-4} port=${PORT:-9100}
shift 2
mkdir -p "${DATA:=../bin/bench}"
dir=$(mktemp -d "$(realpath "$DATA")/transfers-XXXX")
cpus() { echo "$((first + cores * ($1 - 1)))-$((first + cores * $1 - 1))"; }

stop() {
	((${#pids[@]} == 0)) || kill -QUIT "${pids[@]}" 2>/dev/null || true
	((${#pids[@]} == 0)) || kill -CONT "${pids[@]}" 2>/dev/null || true
	wait
	pids=()
	rm -rf "$dir"/[0-9]*
}
trap 'stop; rm -rf "$dir"' EXIT

start_seam() {
	SEAM_ENDPOINTS=$(seq -s, -f '127.0.0.1:%g' $((port + 1)) $((port + nodes)))
	export SEAM_ENDPOINTS SEAM_INSECURE=1
	for i in $(seq "$nodes"); do
		taskset -c "$(cpus $i)" "$SEAM" start --insecure --data "$dir/$i" --listen "127.0.0.1:$((port + i))" --http "127.0.0.1:$((port + 50 + i))" \
			--join "$SEAM_ENDPOINTS" --machine "m$i" --set range.merge-after=1h 2>"$dir/$i.log" &
		pids+=($!)
	done
	until "$SEAM" init >/dev/null 2>&1; do sleep 0.2; done
	sleep 1
}

# A commit waits for the primary's fsync and one standby's.
start_postgres() {
	PATH=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -1):$PATH
	((EUID)) || { as=(setpriv --reuid postgres --regid postgres --clear-groups env -C /) && chown postgres "$dir"; }
	"${as[@]}" initdb -U postgres -A trust --locale=C --wal-segsize=64 -D "$dir/1" >/dev/null
	cat >>"$dir/1/postgresql.conf" <<-END
		listen_addresses = '127.0.0.1'
		unix_socket_directories = ''
		max_connections = 400
		synchronous_standby_names = 'ANY 1 (s2, s3)'
		shared_buffers = 2GB
		wal_buffers = 64MB
		min_wal_size = 2GB
		max_wal_size = 3GB
		checkpoint_timeout = 30min
		commit_delay = 300
		commit_siblings = 16
		jit = off
		random_page_cost = 1.1
	END
	sql() { psql -qAt -h 127.0.0.1 -p "911${2:-1}" -U postgres -c "$1"; }
	for i in 1 2 3; do
		((i == 1)) || "${as[@]}" pg_basebackup -h 127.0.0.1 -p 9111 -U postgres -c fast -R -C -S "s$i" -D "$dir/$i"
		taskset -c "$(cpus $i)" "${as[@]}" postgres -D "$dir/$i" -p "911$i" -c "cluster_name=s$i" 2>"$dir/$i.log" &
		pids+=($!)
		until pg_isready -q -h 127.0.0.1 -p "911$i"; do sleep 0.1; done
	done
	# Every commit waits for the senders.
	sql 'SELECT pid FROM pg_stat_replication' | xargs -r renice -n -15 -p >/dev/null 2>&1 || true
	# Making a segment of the log stalls commits for some 200 ms, so all three get old ones to recycle.
	for _ in {1..28}; do sql "SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()" >/dev/null; done
	sql CHECKPOINT
	lsn=$(sql 'SELECT pg_current_wal_flush_lsn()')
	for i in 2 3; do
		until [[ $(sql "SELECT pg_last_wal_replay_lsn() >= '$lsn'" $i) == t ]]; do sleep 0.1; done
		sql CHECKPOINT $i
	done
}

# ticks sums the CPU time of the servers and of their children, in hundredths of a second.
ticks() {
	for pid in "${pids[@]}" $(pgrep -P "$(IFS=,; echo "${pids[*]}")"); do cat "/proc/$pid/stat" 2>/dev/null || true; done |
		sed 's/.*) //' | awk '{ sum += $12 + $13 + $14 + $15 } END { print sum }'
}

# coordinator is the number of the server that has run the most transactions.
coordinator() {
	for i in $(seq "$nodes"); do
		curl -s "http://127.0.0.1:$((port + 50 + i))/metrics" | awk -v i="$i" '/^seam_txn_coordinated_total/ { print $2, i }'
	done | sort -g | tail -1 | cut -d' ' -f2
}

case $system in
seam)
	[[ ${SEAM:-} ]] || go -C .. build -buildvcs=false -o "${SEAM:=$dir/seam}" ./cmd/seam
	driver=("$SEAM" bench transfers --json --ranges 1000 --settle 8s)
	;;
postgres | postgres-batched | postgres-ledger)
	[[ ${POSTGRES_DRIVER:-} ]] || go -C postgres build -mod=mod -buildvcs=false -o "${POSTGRES_DRIVER:=$dir/driver}" .
	driver=("$POSTGRES_DRIVER" --addr 127.0.0.1:9111)
	[[ $system != postgres-batched ]] || driver+=(--batch 1000 --connections 1)
	[[ $system != postgres-ledger ]] || driver+=(--ledger 127.0.0.1:9112,127.0.0.1:9113 --connections 6 --concurrency 6000)
	;;
*) echo "unknown system $system" >&2 && exit 2 ;;
esac

for rate in ${rates//,/ }; do
	((${#pids[@]})) || "start_${system%-*}"
	spent=0
	while read -r line; do
		if [[ $line == running* ]] && ((spent == 0)); then
			[[ -z ${FAULT:-} ]] || { sleep $((seconds / 2)) && kill -"$FAULT" "${pids[$(coordinator) - 1]}"; } &
			[[ -z ${PROFILE:-} ]] || curl -so "$PROFILE" "http://127.0.0.1:$((port + 50 + $(coordinator)))/debug/pprof/profile?seconds=$((seconds - 1))" &
			before=$(ticks) && sleep "$seconds" && spent=$(($(ticks) - before))
		fi
		last=$line
	done < <(taskset -c "${DRIVER_CPUS:-12-19}" "${driver[@]}" --accounts 1000000 --duration "${seconds}s" --rate "$rate" "$@" 2>&1 >"$dir/report")
	field() { grep -o "\"$1\":[0-9.e+]*" "$dir/report" | head -1 | cut -d: -f2; }
	if [[ $system == postgres-ledger && -s $dir/report ]]; then
		echo "$system $* ops/s=$(field ops_per_s) cpu/op=$(awk "BEGIN { printf \"%.1f\", $spent * 1e4 / $seconds / $(field ops_per_s) }")us"
		continue
	fi
	p99_of() { grep -o "\"$1\":{[^}]*" "$dir/report" | sed -n 's/.*"p99_ms":\([0-9.]*\).*/\1/p'; }
	[[ $(field wrong_answers) == 0 && $(field audits) != 0 ]] || { echo "$system at $rate is VOID: ${last:-}" >&2 && exit 1; }
	printf '%s %s offered=%s paid/s=%.0f p50=%.1fms p99=%.1fms p99.9=%.1fms max=%.0fms read-p99=%.0fms decline-p99=%.0fms declined=%s errors=%s cpu/transfer=%.0fus\n' "$system" "$*" "$rate" \
		"$(field ops_per_s)" "$(field p50_ms)" "$(field p99_ms)" "$(field p999_ms)" "$(field max_ms)" "$(p99_of read)" "$(p99_of decline)" "$(field declined)" "$(field errors)" \
		"$(awk "BEGIN { print $spent * 1e4 / $seconds / $(field ops_per_s) }")"
	[[ $system != seam ]] || stop # PostgreSQL's driver drops the last run's data itself
done
