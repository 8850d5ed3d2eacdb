# Java's `HttpURLConnection` and wget paid twice

**Found by** the independent test of the clients.

**How it showed.** A proxy dropped the answer to a transfer that had no request ID. JDK 17, with its defaults, sent it again, paid twice and returned 200, in 3 runs of 3. So did wget.

**The cause.** Both repeat a POST even if its connection was new, so [to keep no connection](bug-libcurl-paid-twice.md) does not stop them. The repeat has the same bytes as a second payment.

**The fix.** A node refuses a write with no `request_id` if the `User-Agent` has `Java/` or begins with `Wget/`, and says why. Java's newer `HttpClient` has another name.
The independent test of that fix paid twice with `-Dhttp.agent`, which puts a name before `Java/`. So that word now counts wherever it stands.

A redirect to a URL with an ID of the node's making was weighed, and not tried. It would add a mechanism, and still fail the callers that follow no redirect.

**The cost.** Such a program must now give IDs. That includes one that has turned the repeats off, which a node cannot see, unless it sends another `User-Agent`.

**What cannot be fixed.** A program that gives its own name hides its library.

**The test** is `TestLibrariesThatRepeatAnyPostNeedARequestID`.
