#!/bin/bash
# Checks the list of promises (journal/reviews/promise-list.md) from outside, with new seeds.
#
#   promises.sh OUT [LANE...]
#
# The lanes are storms, replays, disks, scenarios, salvages, callers, loads, fives, backups, encrypted, feeds, spreads, farewells and wide.
# They run side by side, and each takes up to twelve minutes on four cores, but for wide.
# That takes three, and its 27 nodes need many idle cores.
# Run it from the project's root. The lanes disks and fives need root,
# and disks needs strace. OUT gets each run's log, and the evidence of those that fail.
set -eu
mkdir -p "$1"
out=$(realpath "$1")
shift
(($# > 0)) || set -- storms replays disks scenarios salvages callers loads fives backups encrypted feeds spreads farewells wide
go build -o "$out/bin/" ./cmd/seam ./cmd/seam-chaos
"$out/bin/seam" certs --dir "$out/certs" localhost >/dev/null

# play NAME ARGUMENT... is one run of seam-chaos.
play() {
	local name=$1 verdict=FAILED
	shift
	if "$out/bin/seam-chaos" "$@" --dir "$out/$name" >"$out/$name.log" 2>&1; then
		verdict=passed
		rm -r "${out:?}/$name"
	fi
	{
		echo "$verdict $name: seam-chaos $*"
		grep -aoE 'seed [0-9]+|[0-9]+ operations( were replayed)?|^FAIL .*' "$out/$name.log" | paste -sd ';' | sed 's/^/    /'
	} | tee -a "$out/verdicts.txt"
}

replay() { play "$1" replay --set node.memory=512MiB "${@:2}"; }

storms() {
	play every-fault run --nodes 5 --duration 2m
	play every-fault-tls run --nodes 3 --duration 2m --certs "$out/certs"
	play copies run --nodes 5 --duration 2m --faults damage,clone,restore,forgetful,wipe,reboot,reboot-all,init-again
	play tangle run --nodes 5 --duration 100s --faults tangle
}

replays() {
	replay mixed --nodes 5 --duration 2m --faults damage,replace,hail,clone,forgetful,reboot-all,clock-one,flap,long-pause
	replay limited --nodes 3 --duration 90s --certs "$out/certs" --odd-keys --faults hail,long-pause,partition,restore,stop
	replay clocks --nodes 3 --duration 90s --faults clock-most,clock-all,kill,pause-all,hail
	replay large-values --nodes 4 --duration 90s --largest-value 1400000 --faults kill,replace,pause
}

disks() {
	replay power --nodes 3 --duration 2m --faults power-one,power-most,power-all,hail
	replay slow-syncs --nodes 3 --duration 2m --faults slow-hail
	for name in fsync corrupt disk-needed disk-all-full space kept unmended disputed; do play "$name" scenario "$name"; done
}

scenarios() {
	for name in alone bank cards dated-ids dead-coordinators deposed elastic expiry fold-one-down forgetful-reboot reboot-in-turn undecided upgrade; do
		play "$name" scenario "$name"
	done
}

fives() {
	replay five-mixed --nodes 6 --replicas 5 --duration 100s --faults hail,kill-majority,replace,forgetful,reboot-all,wipe,restore,long-pause,partition
	for name in five five-ledger policies; do play "$name" scenario "$name"; done
	replay five-power --nodes 5 --replicas 5 --duration 60s --faults power-one,power-most,power-all,hail
}

backups() {
	replay restored --nodes 4 --duration 100s --backup --faults hail,long-pause,partition,reboot-all,restore,wipe
	play backup scenario backup
	replay restored-odd --nodes 3 --duration 80s --backup --odd-keys --largest-value 1400000 --certs "$out/certs" --faults kill,pause,hail,stop
	replay restored-five --nodes 5 --replicas 5 --duration 60s --backup --faults hail,kill-majority,clock-one
}

feeds() {
	for name in feed feed-copy etcd-watch archive backup-partial standby standby-place-lost; do play "$name" scenario "$name"; done
}

# By default add locks begin only under load, which no other lane is sure to reach.
spreads() {
	local always=(--set txn.spread-from=1)
	for name in bank-spread bank-load-spread; do play "$name" scenario "$name"; done
	for name in dead-coordinators salvage-two-of-five; do play "$name-spread" scenario "$name" "${always[@]}"; done
	play every-fault-spread run --nodes 5 --duration 2m "${always[@]}"
	replay mixed-spread --nodes 5 --duration 90s --faults damage,replace,hail,clone,forgetful,reboot-all,clock-one,flap,long-pause "${always[@]}"
	replay restored-spread --nodes 4 --duration 60s --backup --faults hail,long-pause,partition,reboot-all,restore "${always[@]}"
	replay stranded-spread --nodes 3 --duration 60s --faults kill,pause,partition,hail --strand "${always[@]}"
}

farewells() {
	play second-failure scenario second-failure
	replay clean-stops --nodes 5 --duration 90s --faults stop,restore,clone,reboot,forgetful,long-pause,partition
	play rolling scenario rolling
}

encrypted() {
	for name in backup backup-partial standby salvage-two-of-five; do play "$name-encrypted" scenario "$name" --encrypt; done
	play backup-places-encrypted scenario --small backup-places --encrypt
	replay restored-encrypted --nodes 4 --duration 80s --backup --encrypt --odd-keys --faults hail,long-pause,partition,reboot-all,wipe
}

wide() { play wide scenario wide; }

salvages() {
	replay salvage --nodes 4 --duration 90s --largest-value 1400000 --faults kill,replace,pause --salvage
	for n in 1 2; do replay "stranded-$n" --nodes 3 --duration 60s --faults kill,pause,partition,hail --strand; done
	for name in reboot two-of-five two-of-three three-of-five old-disk old-disks clock twice; do
		play "salvage-$name" scenario "salvage-$name"
	done
}

callers() {
	replay pins --nodes 4 --duration 2m --pins --faults hail,restore,wipe,reboot-all,replace,clock-one,long-pause,partition
	for name in access append-only intruder forger; do play "$name" scenario "$name"; done
}

loads() {
	for name in overload overload-etcd-crowd overload-large swamped spilled-ids held-scan bank-load; do play "$name" scenario "$name"; done
}

git rev-parse HEAD >"$out/verdicts.txt"
for lane; do "$lane" & done
wait
! grep -q '^FAILED' "$out/verdicts.txt"
