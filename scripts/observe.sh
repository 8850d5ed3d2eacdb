#!/bin/bash
# Watches a cluster that is under load, and that you break and heal, for SECONDS.
# The promise check records through every server for the last RECORD of them.
#
#   observe.sh OUT SECONDS RECORD ADDRESS...
#
# Each server's HTTP port is one above its address's. Leave out those that will be
# destroyed: the rest must all answer at the end. It prints the verdict, each time
# that ranges were short of replicas, and the staged bytes, and keeps the details in
# OUT. SEAM and SEAM_CHAOS name the programs, and SEAM_CERTS the certificates, if any.
set -eu
out=$1 seconds=$2 record=$3
shift 3
[[ ${SEAM_CERTS:-} ]] || export SEAM_INSECURE=1
seam=${SEAM:-seam} usage=$(dirname "$0")/usage.sh
endpoints=$(IFS=,; echo "$*")
few=$(printf '%s\n' "$@" | shuf -n 3 | paste -sd,)
http=()
for addr; do http+=("${addr%:*}:$((${addr##*:} + 1))"); done
mkdir -p "$out"

field() { sed -n "s/.*\"$1\":\([0-9]*\).*/\1/p" <<<"$2"; }
while :; do
	status=$("$seam" status --json --timeout 2s --endpoints "$few" 2>/dev/null) || true
	[[ -z $status ]] || echo "$EPOCHSECONDS $(field under_replicated "$status") $(field unavailable "$status")"
	sleep 1
done >"$out/status" &
watchers=($!)
while :; do date +%s && "$usage" 20 "${http[@]}" || true; done >"$out/usage" 2>&1 &
watchers+=($!)
trap 'kill "${watchers[@]}"' EXIT

sleep $((seconds - record))
verdict=0
"${SEAM_CHAOS:-seam-chaos}" record --seam "$seam" --endpoints "$endpoints" --http "$(IFS=,; echo "${http[*]}")" \
	--duration "${record}s" --dir "$out" --certs "${SEAM_CERTS:-}" || verdict=$?

awk '
	$2 + $3 > 0 { if (!since) { since = $1; short = down = 0 } if ($2 > short) short = $2; if ($3 > down) down = $3; next }
	since { printf "from %d, for %d s: up to %d ranges under-replicated, %d unavailable\n", since, $1 - since, short, down; since = 0 }
	END { if (since) printf "from %d, and still: ranges are under-replicated or unavailable\n", since }' "$out/status"
awk '/^staged KB/ && $6 > most { most = $6 } END { printf "most staged in all, of samples 20 s apart: %d KB\n", most }' "$out/usage"
"$usage" 1 "${http[@]}" | tee "$out/last"
exit $verdict
