# The parts of the store and the engine

## The problem

`store.Store` had 142 methods and `mvcc.Engine` 119, and both had grown with each release. The next work on them is one sync for a write, values apart from keys, and encryption.

## The cuts

Each was a commit that changed no behavior. The simulator's traces on 200 seeds were the same before and after.

| from | what | it has |
| --- | --- | --- |
| `worker` | `scheduler` | the inbox, and [every policy](scheduling-rounds.md) on when to work. It does not know the store. |
| `Store` | `opening` | the 13 steps that run only within `Open` |
| `Store` | `scanQueue`, `fetchQueue`, `syncer`, `logWriter` | the methods that went with state which each had already |
| `Store` | `layDisks` | the file systems for running, proving and salvaging. A layer beneath them all needs only the one disk that it is given. |
| `Engine` | package `buffer` | the write buffer, which no longer knows how keys are encoded |
| `Engine` | `space` | the room for compactions, the ballast, and reclaiming |

`Store` now has 98 methods, and `Engine` 99. Package `diskfile` replaced the copies of syncing a folder and of replacing a file. It was not part of the comparison of traces.

## What is still tangled

- `space` and the store's four queues keep a pointer to their owner. `space` needs about ten things of the engine, and an interface for those would have had one implementation.
- About 40 of the store's methods only pass a question on. They could be grouped, but that touches every caller.
- What a salvage reads (`remains.go`, `replay.go`, `stretches.go` and `lenient.go`) is still in package `store`. `Remains` needs the store's identity, its configuration and its errors,
  while an ended store needs the replay. So those three would first have to move to a package below both.
- `certs` replaces its files by itself, since it follows links, sets modes and has no `vfs.FS`.
