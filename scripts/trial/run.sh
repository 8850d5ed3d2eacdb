#!/bin/bash
# Each call makes the next of three sets of runs.
n=$(cat turn 2>/dev/null || echo 0); echo $((n + 1)) >turn
job() { # name, switches to vary, then job.sh's arguments
	mkdir -p /tmp/trial/$1
	echo "$1: $(TRIAL_DIR=/tmp/trial/$1 TRIAL_VARY=$2 timeout 130 bench/job.sh "${@:3}" 2>&1 | tail -1 | cut -d' ' -f1,2,4,6)"
	[ $2 = 0 ] || scripts/trial/fit.py /tmp/trial/$1
}
many=(peak --node-cpus 0/2/4 --driver-cpus 8-31 --accounts 30000 --ranges 81)
export TRIAL_MS=150
case $n in
0) job main 0x303ff large --accounts 10000000 --set node.memory=1536MiB --faults none --duration 50s -- --settle 2s ;;
1)
	job peak 0x303ff peak --duration 24s -- --settle 2s --concurrency 6000
	for w in 2 3 4; do TRIAL_ON=0x19d TRIAL_WORKERS=$w job workers$w 0 peak --duration 5s -- --settle 2s --concurrency 6000; done
	;;
2)
	TRIAL_MS=200 TRIAL_ON=0x1019d job c64 0xfc00 "${many[@]}" --duration 36s -- --clients 64 --concurrency 1536
	TRIAL_ON=0x19d job c64sync 0x10000 "${many[@]}" --duration 10s -- --clients 64 --concurrency 1536
	TRIAL_ON=0x1019d job c4 0x400 "${many[@]}" --duration 8s -- --clients 4 --concurrency 1536
	;;
esac
