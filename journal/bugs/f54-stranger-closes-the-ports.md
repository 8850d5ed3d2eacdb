# F54: a caller with no certificate closed both of a node's ports

## How it showed

A stranger began 500 handshakes, each with a forged chain of 90 certificates, and hung up. For over half a minute no new client could connect, and `/healthz` did not answer.

## The cause

Handshakes take turns to compute, in one line with no deadline. `crypto/tls` verifies a chain upwards from its leaf, so it checked a signature against each of the
stranger's 90 P-521 keys before it found that none led to the authority. The stranger thus chose what a turn cost, and its turns were taken after it had gone.

## The fix

- A node verifies chains itself, downwards: an intermediate authority is used only once it has been verified. No signature is checked against a key that a stranger chose, and a chain has eight certificates at most.
- The wait for a turn ends with the handshake's five seconds.
- Each address has its own line for the turns, so a crowd at one address delays another address by one round.

## The tests

`TestStrangerCannotCloseTheNodesPorts` is the attack, on a real process. `TestHandshakeThatGetsNoTurnEndsByItsDeadline`, `TestSourcesTakeTurnsInRotation` and
`TestChainsAreVerifiedInAnyOrderUpToALength` show the three parts.

## What it cost

A client whose certificate is refused is told "bad certificate", where it used to be told whether the authority was unknown or the certificate had expired.

## A second reader

No way was found for a bad certificate to get a role. `crypto/tls` checks that the caller has the key whenever it shows a certificate, no session is resumed, and both ports verify before they read a role.
`TestCertificateThatIsNotGoodNowGetsNoRoleAtAnyVersion` now tries expired, self-signed, wrong-purpose and node-issued ones at TLS 1.2 and 1.3. A stranger could still choose the cost of its
turn [by the curve](bug-costly-curve.md). The changed mutants take out the same guards as before.
