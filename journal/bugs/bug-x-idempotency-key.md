# A payment with the header `X-Idempotency-Key` was made twice

**Found by** the independent test of the clients.

**How it showed.** With two nodes killed in turn, 20 of 18,867 transfers that had that header and no `request_id` paid twice, each from one call of Go's `net/http`.

**The cause.** That library repeats a POST by itself if it has either spelling of the header, even an empty one. Seam refused only an `Idempotency-Key` with a value.

**The fix.** A POST with either is refused. A GET is safe to repeat, and is served.

**The cost.** A program that sends the header beside a `request_id` must leave it out.

**The test** is among those of the HTTP API's refusals, in `publicapi/api_test.go`.
