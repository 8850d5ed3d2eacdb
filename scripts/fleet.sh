#!/bin/bash
# One machine's part in a run on many. docs/scale.md gives the order of the steps.
#
#   fleet.sh PLAN STEP [ARGUMENTS]
#
# PLAN is job, scaleout or storm. Each is sized by the number of servers.
#
# On every machine:
#   sample               record what it and its servers do from now on, in LOGS/samples.gz
# On each server's machine:
#   bare                 start the floor's servers, which have no Seam in them
#   serve [FLAGS]        start the servers that are not running, with more flags for "seam start"
#   cpu SECONDS          print the cores that the servers use, and that the whole machine does
#   lag SECONDS          keep one of its servers lagging
#   pause SECONDS...     stop its first server for each of those times, 10 s apart
#   profile SECONDS      save a CPU profile of its first server
#   wipe                 kill the servers, and delete their data
# On each driver:
#   floor SECONDS        load the floor's servers at the plan's rate
#   history EVERY        write the rows of a cold journal, and begin a range at every EVERY-th
#   drive NAME SECONDS [FLAGS]   run the ledger, with more flags for it; the report is LOGS/NAME.SHARD.json
# On one machine:
#   found                found the cluster, and wait for every server
#   pay SECONDS          send transfers with a fee; the report is LOGS/transfers.json
#   usage SECONDS        print what the servers use
#   observe SECONDS RECORD [HOST...]   run observe.sh, without the machines that will be destroyed
#
# HOSTS lists the servers' machines, with zones in turn, and EACH is the servers on one (1). SHARDS counts the drivers (1).
# HOST and ZONE say which machine this is, or SHARD which driver, from 0. STORES and LOGS are folders. SEED is the ledger's.
# BIN has the programs seam, seam-chaos and probe. PORT, LISTEN and SEAM_CERTS are as for servers.sh.
set -euo pipefail
shopt -s nullglob
help() {
	sed -n '2,/^set /s/^# \?//p' "$0" >&2
	exit 2
}
(($# >= 2)) || help
plan=$1 step=$2 scripts=$(dirname "$0")
shift 2
read -rd '' -a hosts <<<"$HOSTS" || true
each=${EACH:-1} shards=${SHARDS:-1} port=${PORT:-7000}
servers=$((${#hosts[@]} * each))
founders=$(printf "%s:$port\n" "${hosts[@]:0:3}" | paste -sd,)
export SEAM=$BIN/seam SEAM_CHAOS=$BIN/seam-chaos SEAM_ENDPOINTS=$founders
[[ ${SEAM_CERTS:-} ]] || export SEAM_INSECURE=1

case $plan in
job) # the reference user's, at 300 servers
	rate=$((550000 * servers / 300))
	cold=$((500000 * servers / 300)) # Each has one row, which is over range.min-bytes, so that it does not merge.
	settings=(node.memory=3GiB log.max-bytes=512MiB node.dead-after=1m range.min-bytes=256)
	ledger=(--accounts $((200000 * servers)) --ranges $((8000 * servers / 300)) --settle 30s --archive --archive-rate 2 --ask-merge-after 0)
	;;
scaleout) # a closed loop, unless --rate is given
	rate=0
	settings=(log.max-bytes=1GiB)
	ledger=(--accounts $((50000 * servers)) --ranges $((27 * servers)) --concurrency $((1024 * servers / shards)) --reuse)
	;;
storm) # with the settings that "seam-chaos record" asks for
	rate=$((8 * servers))
	settings=(node.memory=1536MiB log.max-bytes=128MiB range.max-bytes=16KiB range.min-bytes=8KiB range.merge-after=1s range.cold-load=1000
		log.max-entries=16 history.keep=10s node.dead-after=5s)
	ledger=(--accounts $((100 * servers)) --archive)
	;;
*) help ;;
esac

# addresses prints every server's address, with $1 added to its port.
addresses() {
	for host in "${hosts[@]}"; do
		for ((i = 0; i < each; i++)); do echo "$host:$((port + 2 * i + $1))"; done
	done
}

# ticks prints the CPU time of this machine's servers, and its own.
ticks() {
	for file in "$LOGS"/*.pid; do cat "/proc/$(<"$file")/stat"; done | awk '{ sum += $14 + $15 } END { printf "%d ", sum }'
	awk '/^cpu / { print $2 + $3 + $4 + $7 + $8, $9 }' /proc/stat
}

mkdir -p "$LOGS"
case $step in
sample) addresses 1 | awk -F: -v host="${HOST:-}" '$1 == host' | xargs "$BIN/probe" sample >"$LOGS/samples.gz" 2>"$LOGS/sample.log" & ;;
bare) # Each three machines in a row replicate to each other, and any that are left over to the first.
	for at in "${!hosts[@]}"; do [[ ${hosts[at]} != "$HOST" ]] || break; done
	mkdir -p "$STORES"
	for ((i = 0; i < each; i++)); do
		own=$((port + 2 * i)) followers=()
		for next in 1 2; do followers+=("${hosts[(at - at % 3 + (at + next) % 3) % ${#hosts[@]}]}:$own"); done
		"$BIN/probe" bare "${LISTEN:-0.0.0.0}:$own" "$STORES/$i" "${followers[@]}" </dev/null >"$LOGS/bare$i.log" 2>&1 &
		echo $! >"$LOGS/$i.pid"
	done
	;;
serve) "$scripts/servers.sh" "$STORES" "$LOGS" "$HOST" "$each" --zone "$ZONE" --join "$founders" "${settings[@]/#/--set=}" "$@" ;;
cpu)
	{ ticks && sleep "$1" && ticks; } | paste -s | awk -v ticks=$(($1 * $(getconf CLK_TCK))) \
		'{ printf "servers %.2f machine %.2f stolen %.2f\n", ($4 - $1) / ticks, ($5 - $2) / ticks, ($6 - $3) / ticks }'
	;;
lag) "$scripts/lag.sh" "$LOGS" "$HOST" "$each" 30 "$1" ;;
pause)
	for seconds; do
		kill -STOP "$(<"$LOGS/0.pid")" && sleep "$seconds"
		kill -CONT "$(<"$LOGS/0.pid")" && sleep 10
	done
	;;
profile)
	curl -sSf ${SEAM_CERTS:+--proto-default https --cacert "$SEAM_CERTS/ca.crt" --cert "$SEAM_CERTS/admin.crt" --key "$SEAM_CERTS/admin.key"} \
		-o "$LOGS/$EPOCHSECONDS.cpu" "$HOST:$((port + 1))/debug/pprof/profile?seconds=$1"
	;;
wipe)
	for ((i = 0; i < each; i++)); do
		[[ ! -e $LOGS/$i.pid ]] || kill -KILL "$(<"$LOGS/$i.pid")" 2>/dev/null || true
		flock "$LOGS/$i.lock" rm -rf "${STORES:?}/$i" "$LOGS/$i.pid"
	done
	;;
floor) addresses 0 | xargs "$BIN/probe" floor $((rate / shards)) "$1s" >"$LOGS/floor.$SHARD" ;;
history)
	keys() { seq -f 'history/%07.0f' $((cold * SHARD / shards)) "$1" $((cold * (SHARD + 1) / shards - 1)); }
	keys 1 | awk '{ printf "{\"key\":\"%s\",\"value\":\"%0300d\"}\n", $1, NR }' | "$SEAM" import -
	keys "$1" | xargs -s 1000000 "$SEAM" range split
	;;
drive)
	"$SEAM" bench ledger --seed "$SEED" --shards "$shards" --shard "$SHARD" --rate "$rate" --duration "$2s" "${ledger[@]}" \
		--json --period 10s --each-second "${@:3}" >"$LOGS/$1.$SHARD.json" 2>"$LOGS/$1.$SHARD.seconds"
	;;
found)
	"$SEAM" init --timeout 2m
	until (($("$SEAM" node list | grep -cw live) == servers)); do sleep 1; done
	echo "$servers servers are live after $SECONDS s"
	;;
pay)
	"$SEAM" bench transfers --accounts $((3000 * servers)) --ranges "$servers" --fee --rate $((5000 * servers / 300)) \
		--settle 30s --duration "$1s" --json >"$LOGS/transfers.json"
	;;
usage) addresses 1 | xargs "$scripts/usage.sh" "$1" ;;
observe) addresses 0 | awk -F: -v lost=" ${*:3} " '!index(lost, " " $1 " ")' | xargs "$scripts/observe.sh" "$LOGS/observed" "$1" "$2" ;;
*) help ;;
esac
