#!/bin/bash
# run.sh SECONDS 'FLAGS OF probe' ARGUMENTS OF job.sh: runs the job with the probe, and waits at most GRACE seconds for its checks.
export DIR=$(mktemp -d /dev/shm/probe.XXXX)
seconds=$1 flags=$2 size=$3
shift 3
PROBE=$DIR bench/job.sh $size --duration ${seconds}s "$@" >$DIR/log 2>&1 &
job=$!
eval "timeout ${LIMIT:-400} bin/bench/stages -for $seconds $flags"
for ((i = 0; i < ${GRACE:-30}; i++)); do kill -0 $job 2>/dev/null && sleep 1; done
kill $job 2>/dev/null
wait $job
grep -v '^ *\(loading\|running\|verif\|checking\)' $DIR/log | cut -c1-420 | tail -n ${LINES_KEPT:-22}
grep '^ *running' $DIR/log | tail -1
rm -rf $DIR
