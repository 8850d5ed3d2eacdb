#!/bin/bash
# Measures how a cluster copes with a machine that is slow but alive, and with a new load.
#
#   limp.sh busy SECONDS [LOOPS]     share this machine's cores with busy loops, 40 by default
#   limp.sh stutter SECONDS PID      stop a process for 40 ms in every 100
#   limp.sh watch SECONDS HTTP...    print each second: the time, then each server's leaders and requests,
#                                    with a star while it is avoided
#   limp.sh p99 FILE FROM TO         sum up "seam bench ledger --each-second" between two Unix times: the
#                                    median and the worst second's p99 of writes, current and follower reads
#
# Delay and a slow disk are the machine's to provide: "tc qdisc add dev eth0 root netem delay 25ms",
# and "riops=200 wiops=200" in a control group's io.max.
set -eu

busy() {
	for ((i = 0; i < ${2:-40}; i++)); do
		timeout "$1" sh -c 'while :; do :; done' &
	done
	wait
}

stutter() {
	trap "kill -CONT $2" EXIT
	exec 3<> <(:) # never readable, so that "read -t" sleeps without starting a process
	for ((i = 0; i < $1 * 10; i++)); do
		kill -STOP "$2"
		read -rt 0.04 -u 3 || true
		kill -CONT "$2"
		read -rt 0.06 -u 3 || true
	done
}

watch() {
	local end=$((SECONDS + $1)) dir
	shift
	dir=$(mktemp -d)
	while ((SECONDS < end)); do
		for http; do
			curl -sm 0.9 "http://$http/metrics" >"$dir/$http" &
		done
		sleep 1
		printf %s "$(($(date +%s) - 1))"
		for http; do
			touch "$dir/$http.last"
			awk -v last="$dir/$http.last" '
				BEGIN { getline before < last; close(last) }
				$1 == "seam_leaders" { leaders = $2 }
				$1 == "seam_reads_total" || $1 == "seam_writes_total" { served += $2 }
				$1 == "seam_avoided" && $2 > 0 { star = "*" }
				END { printf " %4d/%-5d%1s", leaders, before && served ? served - before : 0, star; print served > last }
			' OFMT=%.0f "$dir/$http"
		done
		echo
	done
	rm -r "$dir"
}

p99() {
	for column in 3 4 5; do
		awk -v from="$2" -v to="$3" -v c=$column '$1 + 0 >= from + 1 && $1 + 0 <= to { print $c }' "$1" | sort -n |
			awk '{ v[NR] = $1 } END { printf "%7.1f (%5.1f)", v[int((NR + 1) / 2)], v[NR] }'
	done
	echo
}

case ${1:-} in
busy | stutter | watch | p99) "$@" ;;
*) sed -n '2,12s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
