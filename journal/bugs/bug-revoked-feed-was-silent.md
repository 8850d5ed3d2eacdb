# A feed whose certificate was revoked went silent

The independent test of the clients found it.

## How it showed

`seam watch` got no more changes, and printed no error, so its consumer went stale unawares.

## The cause

A refused handshake is "unavailable", which a feed waits out.

## The fix

After a round has failed, the feed asks whether any node answers. If none does and one refuses its certificate, it ends with `ErrRefused`.

## What it cost

Nothing.

## The test

`TestFeedEndsOnceItsCertificateIsRevoked`.
