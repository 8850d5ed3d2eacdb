#!/bin/bash
# Reads every server's metrics twice, SECONDS apart, and prints the least, median,
# greatest and total of each figure over the servers.
#
#   usage.sh SECONDS HTTP-ADDRESS...
#
# SEAM_CERTS names the certificates, if the servers use TLS.
set -eu
seconds=$1
shift
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
mkdir "$dir/0" "$dir/1"

if [[ ${SEAM_CERTS:-} ]]; then
	printf '%s "%s"\n' proto-default https cacert "$SEAM_CERTS/ca.crt" cert "$SEAM_CERTS/admin.crt" key "$SEAM_CERTS/admin.key"
fi >"$dir/curlrc"

scrape() { # The file's first line is the time at which it was fetched.
	printf '%s\n' "${@:2}" | xargs -P 32 -I{} bash -c \
		'm=$(curl -sf -m 10 -K "$0/../curlrc" {}/metrics) && printf "now %s\n%s\n" "$EPOCHREALTIME" "$m" >"$0/{}"' "$dir/$1" || true
}
scrape 0 "$@" &
sleep "$seconds"
wait
scrape 1 "$@"

cd "$dir"
awk '
	FNR == 1 { split(FILENAME, path, "/"); pass = path[1]; server = path[2]; passes[server]++ }
	!/^#/ { value[pass, server, $1] = $2 }
	function last(name) { return value[1, s, name] }
	function rate(name) { return (last(name) - value[0, s, name]) / (last("now") - value[0, s, "now"]) }
	function put(name, x) { printf "%s\t%.3f\n", name, x }
	END {
		for (s in passes) if (passes[s] == 2) {
			put("CPU, % of a core", 100 * rate("process_cpu_seconds_total"))
			put("memory, MiB", last("process_resident_memory_bytes") / 2^20)
			put("open files and sockets", last("process_open_fds"))
			put("connections to stores", last("seam_peer_connections{lane=\"store\"}"))
			put("dials/s to stores", rate("seam_peer_dials_total{lane=\"store\"}"))
			put("KB/s to stores", rate("seam_peer_sent_bytes_total{lane=\"store\"}") / 1000)
			put("reads/s", rate("seam_reads_total"))
			put("writes/s", rate("seam_writes_total"))
			put("replicas", last("seam_replicas"))
			put("leaders", last("seam_leaders"))
			put("staged KB", last("seam_snapshot_staged_bytes") / 1000)
			put("nodes seen live", last("seam_cluster_nodes{state=\"live\"}"))
			put("ranges seen", last("seam_cluster_ranges"))
			put("ranges seen under-replicated", last("seam_cluster_ranges_under_replicated"))
			put("elections/s", rate("seam_elections_total"))
			put("snapshots/s", rate("seam_snapshots_applied_total"))
			put("merges so far", last("seam_merges_total"))
			put("subsumed so far", last("seam_replicas_subsumed_total"))
		}
	}' */* | sort -t $'\t' -k1,1 -k2,2g | awk -F '\t' '
	function show() { printf "%-30s %10.1f %10.1f %10.1f %12.1f\n", name, v[1], v[int((n + 1) / 2)], v[n], sum }
	NR == 1 { printf "%-30s %10s %10s %10s %12s\n", "", "least", "median", "greatest", "total" }
	$1 != name { if (n) show(); name = $1; n = sum = 0 }
	{ v[++n] = $2; sum += $2; total[name] = sum }
	END {
		show()
		ops = total["reads/s"] + total["writes/s"]
		if (n && ops >= 100 * n) printf "%.0f µs of CPU for each of %.0f requests a second\n", 1e4 * total["CPU, % of a core"] / ops, ops
		print n " servers answered"
	}'
