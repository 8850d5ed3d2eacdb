# A stranger closed a port with 200 hellos a second

**How it showed.** A stranger kept 3,000 connections open to a real node, and sent on each the same recorded hello, which named the curve P-521. That came to 200 connections a second, and cost it no
computing. A new client at another address got no put through in 13 s. With X25519 in the hello, the put took 1 s (P56).

**The cause.** As in [F54](f54-stranger-closes-the-ports.md), the stranger chose what its turn cost: 3.8 ms with P-521 and 1.1 ms with P-384, against 0.2 to 0.3 ms. A connection that waits for its turn is
never closed to make room, so a full port accepts only as fast as it answers hellos. Everybody else waited in the kernel's queue, where addresses take no turns, for longer than a client tries.

**The fix.** A node offers only X25519 and P-256, alone or with ML-KEM-768.

**The test** is `TestStrangerCannotChooseACostlyCurve`.

**The cost.** A client that insists on P-384 or P-521 for the exchange of keys cannot connect. Certificates may still use them.

**What is left.** A flood of cheap hellos still delays a new connection by the length of the kernel's queue, which was about a second. A node's own RSA key would make each hello dearer.
