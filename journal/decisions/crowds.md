# A crowd of large reads

## The problem

A hundred etcd clients listed the same 30 MB through one node. In 20 s none got an answer, and the node dropped 1,602 connections. Four clients got 494 answers.
All the responses grew together until the pool was full, and it then dropped the largest, which was nearest to its end.

## Options

| Option | Verdict |
| --- | --- |
| Drop the youngest instead | Not built. Some would finish, but most work is still thrown away, and callers see errors. |
| Let a few span reads run at once | Not built. Nothing tells a small one from a large one beforehand, so small ones would queue too. |
| A response waits for room with what it has | Not built. A first page for each of a hundred callers is more than a small node's pool. |
| **It gives back all that it has, waits in line, and begins again** | Chosen. |

One that is admitted from the line is charged at once for twice what it had reached, or for the size of the last, so that it seldom has to begin a third time.
Certificates take turns. A response of up to 1 MiB does not wait unless the pool is tight. If the line stands still for 8 s, those in it are refused.

## What it gained

In 20 s, a hundred clients got 382 answers and four got 515, with no error and no connection dropped. A run of 6 s gave 157 and 113. Three nodes and the clients shared three cores.
Beside a hundred read-only `Txn`s of that size, a list of 50 keys took 3 ms at the median.

A `RangeStream`, and the measuring of a write's response, were at first left out. With `node.memory=512MiB` a hundred of those still lost connections, so they wait in line too:

| in 4 s | outside the line | in it |
| --- | --- | --- |
| streams | 19 answers, 259 errors | 67, none |
| `Txn`s that write and list | 2 answers, 286 errors | 31, 1 |
