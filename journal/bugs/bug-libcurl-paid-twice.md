# libcurl paid twice

**Found by** the independent test of the clients, as a lead.

**How it showed.** curl made a get and then an add without a request ID, through a TCP proxy to three processes. The proxy dropped the add's answer and the connection. curl exited 0, and had added twice, in 3 runs of 3.
It added once with an ID, with no fault, or on a new connection. Node's `fetch` and Python's `http.client`, `requests` and `urllib3` reported the break.

**The cause.** If a connection that it has used before ends without an answer, libcurl takes it to have been stale, and sends any request again. A node cannot tell that from a second payment.

**The fix.** A node ends the connection with each answer, on every path, so no request comes on a used one. Only the libraries that are known to repeat no POST keep theirs. They are told by their `User-Agent`, since libcurl sends none by default.

| what else was tried | result |
| --- | --- |
| an interim answer before the write, given by the proxy | 100 stops libcurl's repeat, but only if it arrives. It fails every call of Node's `fetch`, and `http.client` takes 102 for the answer. |
| no connection is kept for anybody | The API's tests pass, but programs that are in no danger pay the cost. |

To refuse writes without an ID would break programs that follow the manual.

**The cost.** The median of 300 gets by curl rose from 0.5 or 0.6 ms to between 0.8 and 1.1 ms, and with TLS to between 7.2 and 7.6 ms, in three runs on one machine. A flood of handshakes now delays each request of such a caller.

**What cannot be fixed.** An HTTP proxy keeps its callers' connections whatever the node says, and may repeat requests itself. A program may also give another library's name.

**The test** is `TestOnlyLibrariesThatRepeatNoPostKeepTheirConnections`. In the first case, curl now reports the break and adds once, in 3 runs of 3.

**Changed tests.** `TestStrangersGetOneRequest`, the intruder's idle connections and the tests of the HTTP port's descriptors now send such a `User-Agent`. Without it their connections would end by this rule, and test nothing.
