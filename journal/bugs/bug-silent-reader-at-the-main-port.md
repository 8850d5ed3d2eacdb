# A silent reader took every file descriptor at the main port

**How it showed.** A reader that was limited to one prefix finished handshakes and then said nothing. Within half a second a node that might open 512 files had none left,
and could neither accept a connection nor read its list of revocations (P56).

**The cause.** It is [F57](f57-descriptors-at-the-http-port.md) at the other port. A connection gave up its place at the listener as soon as it had shown a certificate, but took one in the pool of clients only
after its first four bytes. For up to five seconds it was under no limit.

**The fix.** It keeps its place until it is handed on, at either port.

**The test** is `TestSilentReaderCannotTakeEveryDescriptor`, on a real process.

**The cost.** At a full port, a client that is slow to speak after its handshake can be closed, as one that is slow during it always could.
