#!/bin/sh
# Pays once, however often it has to ask. Exits with 3 if the payment is declined or invalid, and with 4 if it is too late to tell.
#
#   SEAM_URLS=http://db1:7401,http://db2:7401 ./pay.sh FROM TO AMOUNT REQUEST_ID REQUEST_DATE
#
# The date is the time at which you made the ID, in Unix nanoseconds. Save the two together, and give the same two each time.
# With https, SEAM_CERTS names the folder that has ca.crt, client.crt and client.key. Needs curl and jq.
set -eu
body=$(jq -n --arg from "$1" --arg to "$2" --arg amount "$3" --arg id "$4" --arg date "$5" \
	'{from: $from, to: $to, amount: $amount, min: "0", request_id: $id, request_date: $date}')
set --
[ -z "${SEAM_CERTS:-}" ] || set -- --cacert "$SEAM_CERTS/ca.crt" --cert "$SEAM_CERTS/client.crt" --key "$SEAM_CERTS/client.key"

deadline=$(($(date +%s) + 60))
while [ "$(date +%s)" -lt "$deadline" ]; do
	for url in $(echo "$SEAM_URLS" | tr , ' '); do
		# The request ID makes it safe to ask again. Only Seam's own 400 or 422 is a no: after anything else, the payment may have been made.
		answer=$(curl -sS "$@" --max-time 20 -w ' %{http_code}' -d "$body" "${url%/}/v1/transfer") || continue
		case $answer in
		*'"timestamp"'*' 200') printf %s "${answer% *}" | jq -r '"paid at " + .timestamp'; exit 0 ;;
		*'"reason"'*' 400' | *'"reason"'*' 422') printf 'not paid: %s\n' "${answer% *}" >&2; exit 3 ;;
		*'"REQUEST_ID_FORGOTTEN"'*' 500') printf 'check your own records: %s\n' "${answer% *}" >&2; exit 4 ;;
		*) printf '%s: %s\n' "$url" "$answer" >&2 ;;
		esac
	done
	sleep 0.5
done
echo "no answer yet: run this again with the same request ID and date" >&2
exit 1
