# What salvage-time.sh and backup-time.sh share: folders that are deleted at the end, and clusters in them.
# It takes the flags for "seam start" as its arguments.
seam=${SEAM:-bin/seam} port=${PORT:-7000} flags=("$@") pids=()
data=$(mktemp -d "${DATA:-${TMPDIR:-/tmp}}/seam-time.XXXXXX")
files=$(mktemp -d "${FILES:-/dev/shm}/seam-time.XXXXXX")
counters=$(mktemp -d /dev/shm/seam-time.XXXXXX)
export SEAM_INSECURE=1 SEAM_ENDPOINTS TIMEFORMAT=%1R

# destroy NODE... kills nodes, and deletes their folders.
destroy() {
	for i; do
		kill -9 "${pids[i]}" || true
		wait "${pids[i]}" || true
		unset "pids[i]"
		rm -rf "${data:?}/$i"
	done 2>/dev/null
}

cleanup() {
	(($? == 0)) || tail -n 5 "$data"/*.log >&2
	destroy "${!pids[@]}"
	rm -rf "$data" "$files" "$counters"
}
trap cleanup EXIT

# found NODE... starts a cluster, and aims the commands at it.
found() {
	SEAM_ENDPOINTS=$(for i; do echo "127.0.0.1:$((port + 2 * i))"; done | paste -sd,)
	for i; do
		"$seam" start --insecure --data "$data/$i" --sync-counter-dir "$counters" --machine "machine$i" --join "$SEAM_ENDPOINTS" \
			--listen "127.0.0.1:$((port + 2 * i))" --http "127.0.0.1:$((port + 2 * i + 1))" "${flags[@]}" >"$data/$i.log" 2>&1 &
		pids[i]=$!
	done
	for _ in {1..50}; do
		"$seam" init >"$data/init.log" 2>&1 && return
		sleep 0.2
	done
	false
}
