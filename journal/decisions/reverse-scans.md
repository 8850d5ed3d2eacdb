# Reverse scans

## The problem

Through etcd's descending sort, the last of 500,000 keys took 569 ms and the first 7 ms, since the whole span was read. No other interface could go backwards.

## Which range answers

| Option | Verdict |
| --- | --- |
| Route a reverse read by its end | Not built. The client, the store, the gate and every redirect would need a second kind of lookup. |
| Route it by the greatest key below its end | Not built. That key has 4 KB. |
| **Route it by its start, and answer only if the range has all of the span** | Chosen. |

The client cuts the span by its cached routes, from the end. If one is stale, the range says where it ends, and the client reads the part beyond that first.
That costs one more request after a split. Nothing in routing, locks or seals had to change.

## In the engine

| Option | Verdict |
| --- | --- |
| A backward step in the buffers, the direct table reader and the cursor | Not built. It would judge versions and skip dead keys a second time, and meet each key's oldest version first. |
| **Forward scans of windows, from the end** | Chosen. |

The tables' indexes and the buffers' orders say where a window of some width starts, without reading a block. Windows double while they are nearly empty, so a span delete is leapt over.
One that holds over 512 KiB is given up for a narrower one.

## What it costs

Three nodes and the client shared three cores of a busy machine, with 500,000 keys of 100 bytes in eight ranges. These are medians of one run.

| | forward | reverse |
| --- | --- | --- |
| ten keys, Go | 0.13 ms | 0.23 ms |
| ten keys, HTTP | 4.3 ms | 4.4 ms |
| ten keys, etcd | 8.6 ms | 4.4 ms |
| all, Go | 0.44 s | 0.55 s |
| all, `seam scan --keys-only` | 0.56 s | 0.65 s |

HTTP and etcd first seal all eight ranges, since their timestamp must serve later pages. In one range, etcd's last key now takes 1.8 ms.

## What is left

A scan inside a transaction has no direction or limit. Sorting by anything but the key still reads the whole span.
