# Clients followed the wrong side of a recovery

## How it showed

- After a recovery the two lost nodes came back, out of the survivor's reach. A new client that was given all three, and reached all three, read an overwritten value.
- A cluster was down for a moment, and a recovered backup listened at one of its addresses. A running client followed it, read old data, and never went back.

## The cause

Both sides have one cluster ID. A new client stopped asking once a second endpoint agreed, and the lost nodes agree with each other. A running one took any later lineage for the real one.

## The fix

A new client asks all its endpoints at once, up to 16, and uses none while two are in different lineages. It cannot know which side was meant.

A running client enters a later lineage only by a process whose incarnation it knew before, from another node's word or from its first connection. A real survivor keeps its incarnation through the recovery,
and a copy of its folder cannot. A node's own client takes its node's side.

A new cluster ID for each recovery would have been simpler, and would have made every client stop at every recovery, though most ranges keep their majority and lose nothing.

## Tests

`TestClientThatReachesTheSurvivorReadsNothingFromLostNodes` and `TestClientFollowsNoRecoveryUntold`.

`TestRecoverFromOneSurvivor` had failed once in 30 runs, for no known reason. It starts new clients on all three addresses while the two lost nodes turn up, which is the first case above, so that is
the likely cause; the failure's output was not kept. With the fix such a client is refused for a moment, and `Connect` therefore waits up to five seconds for one side to go.

## What it cost, and what is left

- A new client waits 500 ms if an endpoint neither answers nor refuses. A client must be restarted if every survivor has rebooted since it last heard of them. `RoutesResponse` names the process that answers.
- A client that reaches only the lost nodes still reads their old data (X6). They have the same disks, and it gets the same answers, as when the third node is merely down, and P40 requires them to serve then.
  For the same reason a survivor that is too slow to answer a new client counts as down.
- A client that is connected to the lost nodes as they wake, and has no reason to ask the survivor, is in that position too. So is any etcd client.

## A second reader, on what is left of X6

Nodes A, B and C hold a range, and a client reads a key from A. No message from C reaches A, B or the client. In one history C is down. In the other C is cut off, an operator has recovered it with A and B named as lost,
and another client has overwritten the key there. A, B and the client have the same disks and get the same messages in both. The first needs an answer, by P40, and the second a refusal.

The argument does not depend on the client's kind, or on when it connected. It covers one that could reach C too, since it may not wait for C in the first history, and C's answer can be late in the second. Polling C would only shorten the
time. An etcd client cannot even do that, and takes an answer from any endpoint. A lease would not help, as A and B renew it between them, and nor would a wait in the command. Only the operator can make the histories differ, by stopping A and B,
which the runbook demands. So no test is marked as expected to fail: none could pass.

No other way across the two sides was found, by reading. The likeliest cost is a power cut that takes two disks. The survivor has then rebooted with nobody to speak for it, so every running client must be restarted.

A later review found one by a test: [a stranger spoke for a copy](bug-stranger-spoke-for-a-copy.md).
