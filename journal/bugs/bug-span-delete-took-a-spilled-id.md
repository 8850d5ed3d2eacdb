# A span delete took the ID of a write that had spilled

The independent test of the fixes to request IDs found it.

## How it showed

An add to a key that had spilled was paid under an ID. A span delete from that key, under the same ID, was taken. The add's repeat was then told that its ID was reused.

## The cause

A span delete does not spill, so it looked only at its key's own records. The add's was a transaction's, and the new record hid it.

## The fix

The client asks for that transaction's record before a named span delete. Two such calls that race, or an earlier client, can still both be taken.

## What it cost

One more round trip for a span delete with a request ID.

## The test

`TestBusyKeyForgetsNoRequestID`.
