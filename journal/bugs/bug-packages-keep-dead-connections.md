# The packages kept connections that could not serve

Outside tests of the packages, and a reading of them beside gRPC's source, found these.

| how it showed | cause | fix |
| --- | --- | --- |
| Python paid nothing for up to three minutes after all nodes restarted. Both stood still for 30 s after a move or a firewall's reset, and TypeScript for good after a stuck handshake. | A connection was replaced only if there was one endpoint. | Any connection that fails a call is replaced. |
| A balancer kept a client at a node that was cut off. | That node answers, and only silence counted. | So is one over which a node says that it cannot serve, at most every 3 s. |
| Small reads ended a large one again and again. | The replacement closed the old connection. | That closes as its last call ends. |
| Calls went to the web proxy. | gRPC obeys `https_proxy`. | It is told not to. |
| TypeScript could not read 7 MiB over a link of 80 ms. | Node's window is 64 KiB, and never grows. | It is 16 MiB. |
| A write outlasted its timeout. | It waited for another's reading of the clock. | It waits only for its own time. |
| A feed never got past one large delete. | Each quick response of a round halved its patience. | Only a whole round does. |
| A child that made a new client after a fork aborted. | The guard was each client's, and gRPC's state is the process's. | Every client is refused there. |

A call that waits for its connection (`wait_for_ready`) also mends the first. But a dead node then costs every client half a second, where a refusal costs nothing.

Two hangs were the node's. A feed over HTTP had a minute for each write, so a slow reader never finished a large timestamp, and it now has no limit.
A transaction that waited for a lost range left its room after a second, which a package's attempt never lasts. It now leaves after a quarter of its time.

The tests are in each package's tests of retries, and `TestFeedOverHTTPHasNoDeadline`. All the packages' tests now run with a proxy that fails them.

`TestBriefBatchGetsPastTransactionsThatWait` failed in half of its runs at first. One attempt can wait for a lock for the whole call, and so never stand aside. A call that runs out of time in its room now counts as one that has.
