#!/bin/bash
# One driver's part in a measurement of scale-out. Run it on each driver at once, against a new cluster.
#
#   scaleout.sh ENDPOINT SERVERS SHARDS SHARD REPORTS RATE...
#
# The ledger has 50,000 accounts and 27 ranges for each server, and skewed keys. It runs for
# SECONDS_EACH (60) at each rate, which is for one server; 0 is a closed loop. Run N's report is
# REPORTS/N.SHARD.json, for "seam bench merge". The first run also balances the cluster. SEAM names the program.
# Each run's journal tails are a new load, which takes the cluster about 10 s to spread.
set -eu
endpoint=$1 servers=$2 shards=$3 shard=$4 reports=$5 run=0 settle=15s
shift 5
mkdir -p "$reports"
for rate; do
	"${SEAM:-seam}" bench ledger --insecure --endpoints "$endpoint" --seed 4 --reuse --shards "$shards" --shard "$shard" --json \
		--accounts $((50000 * servers)) --ranges $((27 * servers)) --rate $((rate * servers)) --concurrency $((1024 * servers / shards)) \
		--settle $settle --duration "${SECONDS_EACH:-60}s" >"$reports/$run.$shard.json"
	run=$((run + 1)) settle=0s
done
