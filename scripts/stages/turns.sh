#!/bin/bash
# turns.sh SECONDS MASKS ARGUMENTS OF job.sh: the switches take turns of half a second.
export DIR=$(mktemp -d /dev/shm/probe.XXXX)
seconds=$1 masks=$2 size=$3
shift 3
PROBE=$DIR bench/job.sh $size --duration ${seconds}s "$@" >$DIR/log 2>&1 &
timeout 200 bin/bench/stages -for $seconds -collect=false -trials 1 -masks $masks >$DIR/out
wait $!
grep '^W [0-9]\|^over 10\|^n1 u\|^p99s\|^mask\|^lagged' $DIR/out | cut -c1-400
tail -1 $DIR/log | cut -c1-200
rm -rf $DIR
