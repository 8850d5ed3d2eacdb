#!/bin/bash
# For SECONDS, keeps one of the servers that servers.sh started here lagging: each
# in turn transfers its leaderships, is paused for PAUSE seconds, and catches up.
#
#   lag.sh LOGS HOST COUNT PAUSE SECONDS
#
# SEAM, PORT and SEAM_CERTS are as for servers.sh.
set -u
logs=$1 host=$2 count=$3 pause=$4 seconds=$5
[[ ${SEAM_CERTS:-} ]] || export SEAM_INSECURE=1

for ((turn = 0; SECONDS + pause < seconds; turn++)); do
	i=$((turn % count))
	addr=$host:$((${PORT:-7000} + 2 * i))
	drain=("${SEAM:-seam}" node drain --endpoints "$addr" --timeout 30s "$addr")
	"${drain[@]}" >/dev/null || continue
	echo "$(date +%T) pausing $addr"
	pid=$(<"$logs/$i.pid")
	kill -STOP "$pid"
	sleep "$pause"
	kill -CONT "$pid"
	sleep 2
	"${drain[@]}" --cancel >/dev/null
done
