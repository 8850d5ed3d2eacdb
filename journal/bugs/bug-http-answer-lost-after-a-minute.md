# An answer over HTTP was dropped after a minute

**Found by** the independent test of the clients.

**How it showed.** An add with a long `Grpc-Timeout` waited out an outage of over a minute, and applied. Its caller got a closed connection.

**The cause.** The HTTP server's minute for writing a response counted from the request.

**The fix.** The minute now begins when the answer is ready.

**The cost.** None.

**The test** is `TestAnswerOverHTTPOutlastsTheServersWriteTimeout`.
