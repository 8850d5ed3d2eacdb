#!/usr/bin/env node
// Pays once, however often it has to ask. Exits with 3 if the payment is declined or invalid, and with 4 if it is too late to tell.
//
//   SEAM_URLS=http://db1:7401,http://db2:7401 ./pay.mjs FROM TO AMOUNT REQUEST_ID REQUEST_DATE
//
// The date is the time at which you made the ID, in Unix nanoseconds. Save the two together, and give the same two each time.
// With https, SEAM_CERTS names the folder that has ca.crt, client.crt and client.key.
import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const { SEAM_URLS, SEAM_CERTS } = process.env;
const read = (name) => readFileSync(`${SEAM_CERTS}/${name}`);
const tls = SEAM_CERTS ? { ca: read("ca.crt"), cert: read("client.crt"), key: read("client.key") } : {};

async function post(url, request) {
  const options = { method: "POST", signal: AbortSignal.timeout(20_000), ...tls };
  const response = await new Promise((resolve, reject) => {
    (url.startsWith("https") ? https : http).request(url, options, resolve).on("error", reject).end(JSON.stringify(request));
  });
  return { status: response.statusCode, body: await text(response) };
}

// The request ID makes it safe to ask again. Only Seam's own 400 or 422 is a no: after anything else, the payment may have been made.
async function call(path, request) {
  for (const deadline = Date.now() + 60_000; Date.now() < deadline; await sleep(500)) {
    for (const url of SEAM_URLS.split(",")) {
      const answer = await post(url.trim().replace(/\/$/, "") + path, request).catch((error) => ({ body: error.message }));
      if (answer.status === 200 && answer.body.includes('"timestamp"')) return answer;
      if ([400, 422].includes(answer.status) && answer.body.includes('"reason"')) return answer;
      if (answer.status === 500 && answer.body.includes('"REQUEST_ID_FORGOTTEN"')) {
        console.error("check your own records:", answer.body);
        process.exit(4);
      }
      console.error(`${url}: ${answer.body}`);
    }
  }
  console.error("no answer yet: run this again with the same request ID and date");
  process.exit(1);
}

// Amounts and timestamps stay strings, since a Number would round them.
const [from, to, amount, request_id, request_date] = process.argv.slice(2);
if (!request_date) throw new Error("give FROM TO AMOUNT REQUEST_ID REQUEST_DATE");
const { status, body } = await call("/v1/transfer", { from, to, amount, min: "0", request_id, request_date });
if (status !== 200) {
  console.error("not paid:", body);
  process.exit(3);
}
console.log("paid at", JSON.parse(body).timestamp);
