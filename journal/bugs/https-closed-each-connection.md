# Most libraries got a new TLS connection for each payment

**Found by** a trial of Seam as a payments ledger, and by a stress test.

**How it showed.** With the `User-Agent` of OkHttp, a node's peak fell from 9,300–11,900 payments a second to 1,060–1,220. At a third of the first peak, 5 to 12% were served within 3 s, and `/readyz` passed 1 of 10 probes.

**The cause.** [The fix for libcurl](bug-libcurl-paid-twice.md) closed the connection of every library but five, even after a request that had a `request_id`. Handshakes are rationed, and probes wait in the same queue.

**The fix.** [Every write over HTTP needs a request ID](../decisions/ids-over-http.md), and no connection is closed for its library's name.

**The tests** are `TestEveryLibraryKeepsItsConnection` and `TestNoWriteOverHTTPAppliesTwice`.
