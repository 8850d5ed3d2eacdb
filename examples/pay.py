#!/usr/bin/env python3
"""Pays once, however often it has to ask. Exits with 3 if the payment is declined or invalid, and with 4 if it is too late to tell.

    SEAM_URLS=http://db1:7401,http://db2:7401 ./pay.py FROM TO AMOUNT REQUEST_ID REQUEST_DATE

The date is the time at which you made the ID, in Unix nanoseconds. Save the two together, and give the same two each time.
With https, SEAM_CERTS names the folder that has ca.crt, client.crt and client.key.
"""
import http.client
import json
import os
import ssl
import sys
import time
import urllib.error
import urllib.request

tls = None
if certs := os.environ.get("SEAM_CERTS"):
    tls = ssl.create_default_context(cafile=f"{certs}/ca.crt")
    tls.load_cert_chain(f"{certs}/client.crt", f"{certs}/client.key")


def post(url: str, request: dict[str, object]) -> tuple[int, str]:
    try:
        with urllib.request.urlopen(url, json.dumps(request).encode(), timeout=20, context=tls) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as response:
        return response.code, response.read().decode()


def call(path: str, request: dict[str, object]) -> tuple[int, str]:
    """The request ID makes it safe to ask again. Only Seam's own 400 or 422 is a no: after anything else, the payment may have been made."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        for url in os.environ["SEAM_URLS"].split(","):
            try:
                status, body = post(url.strip().rstrip("/") + path, request)
            except (OSError, http.client.HTTPException) as error:
                status, body = None, error
            if (status == 200 and '"timestamp"' in body) or (status in (400, 422) and '"reason"' in body):
                return status, body
            if status == 500 and '"REQUEST_ID_FORGOTTEN"' in body:
                print("check your own records:", body, file=sys.stderr)
                sys.exit(4)
            print(f"{url}: {body}", file=sys.stderr)
        time.sleep(0.5)
    sys.exit("no answer yet: run this again with the same request ID and date")


payer, payee, amount, request_id, date = sys.argv[1:]
status, body = call("/v1/transfer", {"from": payer, "to": payee, "amount": amount, "min": 0, "request_id": request_id, "request_date": date})
if status != 200:
    print("not paid:", body, file=sys.stderr)
    sys.exit(3)
print("paid at", json.loads(body)["timestamp"])
