#!/bin/bash
# Six faults under four policies, after collections under three.
rm -f /tmp/stages.began
P=localhost:20001/debug/pprof
top() { go tool pprof -top -nodecount=$1 "${@:2}" 2>/dev/null | awk 'NR<=8 && /total/; NR>5 && $2 ~ /%/ {print $1,$4,$6}' | sed 's#github.com/[a-z]*/[a-z]*/\(internal/\)\?\([a-z0-9]*/\)*##g; s/\[go.*//' | tr '\n' ';'; echo; }
(
	until [ -e /tmp/stages.began ]; do sleep 0.1; done
	sleep 36; curl -s $P/allocs >/tmp/a0
	sleep 20 # node1 is back
	sleep 20; curl -s "$P/trace?seconds=1" >/tmp/trace
	sleep 50; curl -s "$P/heap" >/tmp/a1
) &
FIRST=42s GRACE=${GRACE:-12} LIMIT=430 LINES_KEPT=34 scripts/stages/run.sh 225 '-trials 3 -until 39 -masks 8,24,9 -plan "41:0 71:6 101:2 131:4 161:0 191:6" -phases "60-71 104-108"' full --port 20000 \
	--accounts ${ACCOUNTS:-8000000} --faults pause,pause,pause,pause,restart,restart --fault-every 30s --fault-for 5s --timeline 15s -- --settle 8s
for kind in sync sched syscall; do
	echo $kind
	go tool trace -pprof=$kind /tmp/trace >/tmp/$kind 2>/dev/null
	top 14 -hide='^runtime|^sync|^syscall|^internal/|^os\.' /tmp/$kind
done
echo workers wait for; top 10 -focus=worker..round -hide='^runtime|^sync|^syscall|^internal/|^os\.' /tmp/sync
top 22 -sample_index=alloc_space -base /tmp/a0 /tmp/a1
top 10 -sample_index=inuse_space /tmp/a1
