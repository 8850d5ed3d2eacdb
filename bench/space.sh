#!/bin/bash
# Trial: runs the main job once with its arguments, samples each node's files, CPU and writes, and prints a page of that at each call.
out=${OUT:-/tmp/space}
if [ ! -d $out ]; then
	mkdir -p $out; export SEAM_TRIAL_OUT=$out
	timeout -s INT ${LIMIT:-800} bench/job.sh "$@" >$out/job 2>&1 &
	job=$! began=$SECONDS
	declare -A cpu
	line() {
		w=$(awk '/pgpgout/{print $2}' /proc/vmstat); printf '%s f%s w%s' "$1" $(df -BG --output=avail bin | tail -1) $(((w - ${was:-0}) / 1000 / $2)); was=$w
		for n in 1 2 3; do
			d=$(echo $PWD/bin/bench/data/*/node$n) p=$(pgrep -f "start .*--data $PWD/.*--machine node$n" | head -1)
			p=${p:-0}; c=$(awk '{print $14+$15}' /proc/$p/stat); c=${c:-0}
			printf ' | %s c%d' "$(find $d -type f -printf '%s %P\n' | awk -v S=${SCALE:-1} '{k=/VALUES/?"v":/\.sst/?"t":$2~/(^|\/)log\//?"l":"o"; s[k]+=$1/2^30*S} END{printf "t%.1f v%.1f l%.1f o%.1f",s["t"],s["v"],s["l"],s["o"]}')" \
				$(((c - ${cpu[$p]:-0}) / $2))
			cpu[$p]=$c
		done
		echo
	} 2>/dev/null
	engines() { echo "== $1"; cat $out/*.m; }
	until grep -q running $out/job || ! kill -0 $job; do sleep 1; done
	{ line "loaded $((SECONDS - began))" $((SECONDS - began)); } >$out/lines; engines loaded >$out/engines
	first=$(date +%s) every=${EVERY:-20} from=$SECONDS
	for ((t = every; t <= ${TRAFFIC:-360}; t += every)); do
		kill -0 $job || break
		if [ $t = ${PROFILE_AT:-240} ]; then
			for n in 1 2 3; do
				http=$(pgrep -af "start .*--data $PWD/.*--machine node$n" | grep -o 'http [^ ]*' | head -1)
				curl -s -o $out/$n.cpu "http://${http#http }/debug/pprof/profile?seconds=$((2 * every))" &
				curl -s -o $out/$n.allocs "http://${http#http }/debug/pprof/allocs?seconds=$((2 * every))" &
			done
		fi
		sleep $((from + t - SECONDS)); line $t $every >>$out/lines
		((t % (6 * every))) || engines $t >>$out/engines
	done
	engines end >>$out/engines
	cat bin/bench/data/*/*.log | grep -E 'WARN|ERROR' | cut -c12-140 | awk '{k=$0; sub(/^[^ ]* /,"",k); k=substr(k,1,50); if (!(k in n)) f[k]=$0; n[k]++} END{for (k in n) print n[k], f[k]}' | sort -rn | head -8 >$out/warnings
	wait $job
	{
		cat $out/lines $out/engines $out/warnings
		python3 bench/spans.py $out $first $((first + ${TRAFFIC:-360}))
		grep -vE '^ +(loading|running|waiting|verifying)' $out/job | cut -c1-600; grep running $out/job | awk '{printf "%s %s %s/%s f%s; ", $3, $4, $8, $10, $12}'; tail -2 $out/job | cut -c1-200
		for n in 1 2 3; do
			echo "== cpu $n"; go tool pprof -top -cum -nodecount 400 $out/$n.cpu 2>/dev/null | awk '/Total samples/{print} /internal\/storage|pebble|gcBgMark|gcJob/{sub(/.*\//,"",$6); gsub(/[(*)]/,"",$6); printf "%s %s; ", $4, $6; if (++n==(N==3?110:70)) exit}' N=$n; echo
		done
		go tool pprof -sample_index=alloc_space -top -nodecount 14 $out/3.allocs 2>/dev/null | awk 'NR>4{sub(/.*\//,"",$6); printf "%s %s %s; ", $1, $2, $6}'
	} >$out/all
fi
page=$(cat $out/page 2>/dev/null || echo 0); echo $((page + 1)) >$out/page
tail -c +$((page * 1950 + 1)) $out/all | head -c 1950
