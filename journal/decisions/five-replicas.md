# Five replicas

A range keeps the number of replicas that it wants, and its leader's zone, in its descriptor. Its leader copies them there from the policies in the system
records, by a command in its log. Placement, merges and health then read only the descriptor. [replicas.md](../../docs/operations.md#five-replicas) is the guide.

## Where the number lives

| Option | Why not |
| --- | --- |
| Each leader looks its span up in its node's copy of the policies | Two leaders in turn, one with an old copy, would grow and shrink a range for ever. A merge could not tell at apply time whether its two sides agree. |
| In the descriptor, with the revision of the policy that it came from | It orders any two changes. But every change of any policy would rewrite every descriptor, or a revision could not be compared. |
| **In the descriptor, changed only by a leader whose copy is fresh** | Chosen. A leader whose copy is stale changes nothing. Two sides merge only if their descriptors agree, which every replica can check. |

A policy's bounds are split points that no merge crosses, as pins are. The first range has five as soon as any span has: without it nothing splits, and no node joins.

## From three to five

One voter is added at a time, so a range has four for as long as one snapshot takes. Four in three zones are 2-1-1, and wait if the zone with two is lost just then.
Both could be added in one joint step. But that is a new kind of step for the quorum count, the model and every merge that meets it, to save a few seconds once.

A range's fourth and fifth voters wait, as a replacement does, until another replica's digest has vouched for the leader's. Otherwise a leader with wrong data would make a majority of copies of it.

## Reads

With three voters, a read's answer and one witness are a majority. With five it takes two, so a claim says how many more it needs and the client asks them all at once.
It is still one round trip. [The rule for whom to count](../../internal/kv/raftgroup/tally.go) was already right for five.

The round of [high-water marks](gathered-marks.md) counted two stores together unless one disowned the other. With five, each pair among three has to be checked.

## Placement

A store should share ranges with few others, since each peer costs heartbeats and a connection. These figures are from placement's model.

| every range grown to five | peers of a store, among 30 |
| --- | --- |
| copysets of five, drawn apart from those of three ("kv: keep three or five replicas, for the cluster or a span, and lead from a zone") | 29 |
| **each copyset of three grows by two stores of a neighbouring one** | 10.8 |

With the first, a range's three replicas lay in no copyset of five, and only 4% of neighbours ended on the same stores, so nearly every merge needed moves first.
With the second, 240 ranges on 6 stores grow in 493 moves, where 480 is the least. Among 31 stores a store has 15.3 peers, and among 60 it has 16.7; the most is 24.

A wrong guess: the arithmetic of a store's share was rewritten to cap all zones at once. It was equal but for rounding, and that alone made two seeds of
`TestGrowWithStalerFacts` fail. The old arithmetic was kept, and the test unchanged. So that test passes by less than it seems to.

## What was run

| on real processes, under the outside checker (scenario `five`, five turns) | all its writes and reads were answered after |
| --- | --- |
| two of five killed | 0.2 to 0.5 s |
| one killed, and one rebooted | 0.7 to 1.0 s |
| a zone lost | 1.0 to 2.3 s; the two turns over 2 s were not examined |

Under the ledger at 2,000 ops/s (scenario `five-ledger`), 250 ranges grew to five in 1.9 s and shrank again in 2.4. Through those three faults no request failed, and the longest write took 0.9 s.

The simulator's band from seed 25,000,000,000 draws the number at random, and changes it and the policies while ranges merge. In its first 364 seeds there were 14,221 merges,
1,259 of them with two replicas away, and 432 changes of policy during a merge. None failed, but for ten in which the harness itself panicked.

## Limits

- A leader's zone is reached by a transfer after each election, and not by favouring its candidates. So a failover can move the leader twice.
- Leaders are spread over the preferred zone's stores that hold the range. No replica is moved to even their load.
