# A node that started with its clock behind kept an expired certificate's connection

This bug is fixed, but for [a part that cannot be](#what-no-fix-can-close).

**Found by** the independent test of the last fixes.

**How it showed.** A node started a day behind, and took an expired certificate before it had [the cluster's time](bug-expired-certificate-gets-in.md). That connection wrote on.

**The cause.** Only a handshake was judged, and only once.

**The fix.** The first undisputed vote on the time ends each connection whose certificate, or an authority above it, had expired when it was made.

A caller that connects before that vote is in doubt, whatever its role. It is cleared once the node hears another machine, if its certificate was in date by the latest that the true time may be: the median of the clocks, or the later of two. To wait for agreement instead would refuse every write while one node is down and another's clock is a second off.

| the node | what a caller in doubt gets |
| --- | --- |
| is a member, started under 2 s ago, and has heard no other clock | It waits. |
| has heard a clock by which the certificate had expired | Its connection ends before another request is taken or another answer is sent. So it does not get a read that had waited for the peers. |
| has listened in vain | It may see the status and the routes, and an admin may found, remove or salvage. Everything else is unavailable. |

The first fix held only the writes of keys, and not a node's. It went by the caller's own certificate alone, and looked for the vote only every 2 s.

**The cost.** With TLS, a member that starts and hears nobody answers no caller for 2 s, apart from the probes. It then answers reads, writes and an admin's changes as unavailable, which by HTTP, gRPC and etcd first wait until their connection is 5 s old.
If it hears only one machine, whose clock is past a certificate's expiry, that certificate is shut out until a third is heard. An etcd connection made in doubt does without the inline path. No speed was measured.

**The tests** are `TestNeitherPortAnswersACertificateThatAPeersClockCallsExpired`, `TestCallerInDoubtIsServedOnlyByANodeThatHasListenedInVain`, `TestCertificateExpiresWithItsAuthority`,
`TestWordOfTheTimeEndsTheConnectionsOfAnExpiredCertificate`, `TestCallerIsInDoubtUntilItsCertificateIsSurelyInDate` and `TestNodeTakesNoWriteUntilItHasHeardTheTime`.

## What no fix can close

A machine stops at noon on Monday, and a certificate expires that evening. In one history the machine starts again a minute later. In the other it starts on Tuesday, with a clock that shows a minute past noon on Monday.
In both it hears no other machine. Its disk, its clocks and all that it receives are the same, so it does the same, however long it first waits. A time saved on the disk is no help, since it is before the expiry in both.

In the first history the certificate is good, and the node must do these things for its holder. So it does them in the second.

| what it must do | why |
| --- | --- |
| show its status, metrics and routes | An operator needs them [while a majority is down](../../docs/runbooks.md#a-majority-is-down). |
| take `seam init`, a forced removal and a salvage | Each is for a node that may have no peer to ask. |
| serve everything, if its machine holds the whole cluster | It owes service, and there is no other clock. |
| take a node's certificate as a peer | Only peers can tell it the time, so no cluster could form or restart otherwise. Such a peer's clock then has a vote, and if it is behind too, the two agree. |

A revocation needs no clock, and closes all of these. This is an edge of the fault model, and [the guarantees](../../docs/guarantees.md#outside-the-fault-model) say so. Its expected failure is `TestExpiredCertificateIsRefusedByANodeThatHearsNoOtherClock`, though it demands what no node can do.

## A node that joins

The independent test of the last fix found it. A node with an empty folder, or whose store had been set aside, started with its clock behind. For a moment it gave an expired certificate current reads over HTTP and etcd's API, in 2 runs of 2. It took no write.

The node's own client reaches its peers before the node has heard a clock. `Screen` lets the caller pass meanwhile, since a node that is not yet a member does not expect to hear the time, or has used up its two seconds. Only writes then waited.

The same test saw a restarted node whose peers were paused answer 42 of an expired certificate's reads of the past. With two of four clocks behind, such a certificate also wrote, in one run. That was not traced.

**The fix.** The list of what waits became a list of what does not: status, routes, founding, removal, salvage, and the audit entries of those. So a call that is added later waits too.
That covers reads of the past, watches, locks, settings, the audit trail and a peer's request for a backup's file, through every interface. The metrics, the console and an admin's profiles count as status.
Two clocks that are behind can still outvote the others, which is the edge above.

A caller that was idle while its node heard the time would have been in doubt again once the node was cut off, and so have lost its reads of the past. It is now judged by the time that the node last agreed on.

**The cost.** With TLS, a node that restarts while all its peers are down no longer answers reads of the past. Nor does a machine that has a range's majority, until it hears another machine.

**The tests.** `TestNodeServesNoDataUntilItHasHeardTheTime` reads the past through each interface, and calls every method of every service that the program links. `TestIdleCallerIsJudgedByATimeThatItsNodeNoLongerHears` is the other. The mutants are `unjudged-stream` and `unjudged-etcd-watch`.

## Two more ideas

A node could save the latest time that it has agreed on, and never judge by an earlier one. That would help only with a certificate that had expired before the node stopped, and a cluster whose time had once jumped would then shut its operator out.
It could also take the time of the caller's clock, but that is the word of the very caller in doubt. Neither was built.
