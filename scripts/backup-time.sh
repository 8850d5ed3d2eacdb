#!/bin/bash
# Times a restore and a backup on this machine, and checks that every key comes back with its value and timestamps.
#
#   backup-time.sh ACCOUNTS [flags for seam start]
#
# Three nodes are restored from made-up files, and then backed up. They need about 0.8 GB under DATA for each
# million accounts, and the files 0.15 GB under FILES. SEAM names the program, and PORT the first of 6 ports.
set -euo pipefail
shopt -s inherit_errexit
accounts=$1
. "$(dirname "$0")/timed-cluster.sh" "${@:2}"

go -C "$(dirname "$0")" build -buildvcs=false -o "$data/accounts" ./accounts
before=$("$data/accounts" "$files/old" "$accounts")
found 0 1 2
restore=$({ time "$seam" restore --from "$files/old" >"$data/restore.log" 2>&1; } 2>&1)
echo "restore: $restore s. $(grep ^Restored "$data/restore.log")"
rm -r "$files/old"
backup=$({ time "$seam" backup --to "$files/new" >"$data/backup.log" 2>&1; } 2>&1)
echo "backup: $backup s, to $(du -sh "$files" | cut -f1) of files"
# With RECIPIENT and IDENTITY, it then times encrypted backups and clear ones in turn.
for round in ${RECIPIENT:+1 2 3}; do
	sealed=$({ time "$seam" backup --to "$files/sealed$round" --pin 0 --encrypt-to "$RECIPIENT" >"$data/backup.log" 2>&1; } 2>&1)
	"$seam" backup verify "$files/sealed$round" --identity "$IDENTITY" >"$data/backup.log" 2>&1
	clear=$({ time "$seam" backup --to "$files/clear$round" --pin 0 >"$data/backup.log" 2>&1; } 2>&1)
	echo "encrypted: $sealed s, $(du -sk "$files/sealed$round" | cut -f1) KiB; clear: $clear s, $(du -sk "$files/clear$round" | cut -f1) KiB"
	rm -r "$files/sealed$round" "$files/clear$round"
done
after=$("$data/accounts" "$files/new")
if [[ $after != "$before" ]]; then
	echo "WRONG: the files had $before, and now have $after"
	exit 1
fi
echo "restore $restore s, backup $backup s, and the contents are the same ($after)"
