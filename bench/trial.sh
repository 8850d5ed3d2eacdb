#!/bin/bash
# Each run turns the switches of package trial on and off, and prints their effects over all the runs of its kind so far.
echo >>/tmp/trials; n=$(wc -l </tmp/trials)
run() {
	kind=/tmp/trial/$1; export TRIAL=$kind/$n PERIOD=$2; mkdir -p $TRIAL; shift 2
	bench/job.sh "$@" 2>&1 | tail -1
	python3 bench/trial.py $TRIAL $kind/*
}
peak="peak --accounts 300000 --driver-cpus 12-30 --duration 14s"
main="large --accounts 1500000 --duration 24s --fault-every 24s --driver-cpus 24-30 --faults"
case $n in
1) run few 100ms $peak -- --concurrency 128; run some 100ms $peak -- --concurrency 768 ;;
2) run peak 100ms $peak -- --concurrency 6000; run etcd 200ms $peak --systems seam-etcd -- --concurrency 6000 ;;
3 | 4) run main 200ms $main none ;;
*) run main 200ms $main pause ;;
esac
