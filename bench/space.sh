#!/bin/bash
# Trial: runs the main job once with its arguments, samples each node's files and CPU, and prints a page of that at each call.
out=${OUT:-/tmp/space} every=${EVERY:-20}
pid() { pgrep -f "start .*--data $PWD/.*--machine node$1" | head -1; }
line() {
	read -r _ _ _ _ _ _ _ _ steal _ </proc/stat
	printf '%s f%s st%s' "$1" "$(df -BM --output=avail bin | awk 'END{printf "%.1f", $1/1024}')" $((steal / 100))
	for n in 1 2 3; do
		find $PWD/bin/bench/data/*/node$n -type f -printf '%s %P\n' | awk '{k=/VALUES/?"v":/\.sst/?"t":$2~/(^|\/)log\//?"l":/BALLAST/?"b":"o"; s[k]+=$1/2^30} END{printf " |%.1f %.1f %.1f %.1f %.1f",s["t"],s["v"],s["l"],s["b"],s["o"]}'
	done
	echo
}
sample() {
	until grep -q running $out/job || [ -e $out/ended ]; do sleep 1; done
	line "loaded$SECONDS" >>$out/1lines
	from=$SECONDS
	for ((t = every; t <= ${TRAFFIC:-360}; t += every)); do
		[ -e $out/ended ] && break
		[ $t = ${PROFILE_AT:-220} ] && (http=$(tr '\0' ' ' </proc/$(pid 3)/cmdline | grep -o 'http [^ ]*')
			curl -s -o $out/allocs "http://${http#http }/debug/pprof/allocs?seconds=$every" &
			curl -s -o $out/cpu "http://${http#http }/debug/pprof/profile?seconds=$every" &)
		sleep $((from + t - SECONDS))
		line $t >>$out/1lines
	done
}
if mkdir $out 2>/dev/null; then
	(sample) >/dev/null 2>&1 &
	timeout -k 10 -s INT ${LIMIT:-860} bench/job.sh full --out $out/kept "$@" >$out/job 2>&1
	touch $out/ended
	echo "took $SECONDS"
	tail -c 1900 $out/job
	exit 0
fi
[ -e $out/all ] || {
	grep -vE '^ +(loading|running|waiting|verifying)' $out/job | cut -c1-700
	cat $out/1lines
	grep running $out/job | awk '{printf "%s %s/%s f%s; ", $3, $8, $10, $12}'; echo
	cat $out/kept/*/node?.log bin/bench/data/*/node?.log | grep -E 'WARN|ERROR' | awk '{k=$0; gsub(/[0-9]+/,"",k); k=substr(k,1,70); if (!(k in n)) f[k]=substr($0,1,200); n[k]++} END{for (k in n) print n[k], f[k]}' | sort -rn | head -10
	date
	python3 -c "
import json,glob
r=json.load(open(glob.glob('$out/kept/*/report.json')[0]))
p=[v for k,v in r.items() if k.lower()=='periods'][0]
w=[[v for k,v in [v for k,v in x.items() if k.lower()=='write'][0].items() if k.lower().startswith('p99')][0] for x in p]
print(sum(x<=10 for x in w),'of',len(w),*(round(x) for x in w))
print({k:v for k,v in r.items() if 'rror' in k.lower() or 'fail' in k.lower()})" | cut -c1-1800
	go tool pprof -top -cum -nodecount 500 $out/cpu | awk '/Total samples/{print} /internal\/storage|pebble|gcBgMark|gcJob/{sub(/.*\//,"",$6); gsub(/[(*)]/,"",$6); printf "%s %s; ", $4, $6; if (++n==110) exit}'; echo
	go tool pprof -sample_index=alloc_space -top -nodecount 25 $out/allocs | awk 'NR>4{sub(/.*\//,"",$6); printf "%s %s %s; ", $1, $2, $6}'
	go tool pprof -sample_index=alloc_space -top -focus 'pebble/v2/sstable' -nodecount 1 $out/allocs | grep -i showing
} >$out/all 2>/dev/null
page=$(cat $out/page 2>/dev/null || echo 0); echo $((page + 1)) >$out/page
tail -c +$((page * 1950 + 1)) $out/all | head -c 1950
