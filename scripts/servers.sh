#!/bin/bash
# Starts COUNT servers on this machine, in the background, skipping those that run.
#
#   servers.sh DATA LOGS HOST COUNT [flags for seam start]
#
# Server i keeps its data in DATA/i and its log in LOGS/i.log, and listens on
# HOST at port 7000+2i, with HTTP one above. Each exit is noted in LOGS/exits.
# SEAM names the program, PORT a first port other than 7000, and LISTEN one address to
# listen on. SEAM_CERTS names a folder made by "seam certs", and turns on TLS.
set -eu
data=$1 logs=$2 host=$3 count=$4
shift 4
security=${SEAM_CERTS:+--certs=$SEAM_CERTS}
mkdir -p "$data" "$logs"

for ((i = 0; i < count; i++)); do
	port=$((${PORT:-7000} + 2 * i))
	(
		flock -n 9 || exit 0
		"${SEAM:-seam}" start "${security:---insecure}" --data "$data/$i" --machine "$host" --advertise "$host:$port" \
			--listen "${LISTEN:-0.0.0.0}:$port" --http "${LISTEN:-0.0.0.0}:$((port + 1))" "$@" &
		echo $! >"$logs/$i.pid"
		status=0
		wait $! || status=$?
		echo "$(date +%T) $host:$port exited with $status" >>"$logs/exits"
	) 9>"$logs/$i.lock" </dev/null >>"$logs/$i.log" 2>&1 &
done
