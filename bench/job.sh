#!/bin/bash
# Runs the main job on the checkout in the current folder, and ends with one short line. See README.md.
#
#   job.sh build
#   job.sh full|large|peak|small [FLAGS OF bench] [-- FLAGS OF seam bench ledger]
#
# Later flags override those of the size.
set -euo pipefail
bin=$PWD/bin/bench
# The last core is left to the disk's interrupts, which would hold up the driver (README.md).
eights=(--node-cpus 0-7/8-15/16-23 --driver-cpus 24-30 --set node.memory=7GiB --ranges 8000 --rates 550000)
case ${1:-} in
build)
	go -C "$(dirname "$0")" build -buildvcs=false -o "$bin/bench" . &
	go build -buildvcs=false -o "$bin/seam" ./cmd/seam
	wait $!
	exit
	;;
full) size=("${eights[@]}" --accounts 60000000 --duration 10m --faults pause,restart --fault-every 190s) ;;
large) size=("${eights[@]}" --accounts 2000000) ;;
peak) size=(--node-cpus 0-3/4-7/8-11 --driver-cpus 12-23 --accounts 1000000 --rates 0 --duration 10s --faults none) ;;
small) size=(--set node.memory=1GiB --accounts 200000 --ranges 1000 --rates 30000 --duration 10s) ;;
*)
	sed -n '2,7s/^# \?//p' "$0" >&2
	exit 2
	;;
esac
shift
exec "$bin/bench" --brief --systems seam --program "$bin/seam" --bin "$bin" --data "$bin/data" \
	--duration 15s --faults pause --fault-every 15s --fault-for 3s "${size[@]}" "$@"
