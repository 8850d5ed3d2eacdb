# Timestamps that a double holds

## The problem

A timestamp is about 1.8e18, where doubles are 256 apart. Of 200 revisions that passed through one, as in jq or JavaScript, 99 missed their write and all 200 failed a compare.
A total of 9007199254740993 came out of `seam add --json` one too small.

A script loses a number in two ways. It may print the double, which gives the shortest decimal that names it. Or it may convert it back to an integer, as protobuf libraries do.

## Options

| Option | Verdict |
| --- | --- |
| Round the revisions that come in | No. `rev+1`, `rev-1` and the versions of 9dd52c34 need every digit. |
| Count in microseconds | It fits a double until 2255, and `rev+1` would work too. But revisions are promised to be close to Unix nanoseconds, and stored ones must keep working. |
| Give out whole microseconds | They print unchanged, but only one in 32 converts back. |
| Give out multiples of 32 µs | They survive both ways until 2043, and print unchanged until 2116. But a range could take only 31,250 writes a second. |
| Multiples of 6.4 µs | They survive both ways too, at 156,250 a second, but do neither reliably after 2043. |
| **The longest step that keeps up with the clock** | Chosen. |

A write takes a multiple of 32 µs if that is within 512 µs of the clock, and otherwise a whole microsecond. A range that is half a second ahead counts by nanoseconds, as before.
It gets there only by over a million writes a second, or if a reader has pushed it to the limit. So no rate is capped, and none moves the cluster's clock.

One key took 224,000 to 228,000 adds a second before, and 228,000 to 252,000 after, in three runs each by turns on three shared cores. Its last timestamp was behind the clock each time.

## What else had to change

- **Reads.** An empty entry raises a range to a multiple of 32 µs, so a read's revision is as round as a write's.
- **Provisional timestamps** were odd. They are now one in every 16 ms that a double holds. I first meant to make them whole microseconds too. Then "a second before this revision" would have been provisional once in 500.
  No range is left at one any more, so the client need not step past it. One that 9dd52c34 gave out is now an ordinary timestamp.
- **The high-water mark** added one for each write of the whole store. At 32 µs a write it would have run away. Each range now works out how far its own log reaches.
- **JSON.** The command line prints a whole number as a string from 2⁵³ on. Strings throughout would have broken every script that compares a total.

## Wrong guesses

- I rounded the closed timestamp when thresholds raise it. That changed the result of an entry of 9dd52c34, which `TestOldEntriesKeepTheirResults` caught.
- The simulated coordinator first read the clock by a call that draws a random number. That changed every script's story, and in `txn_one_decision` a caller missed an answer that the store had given in time. It now draws none.
- The outside checker has a coordinator of its own, which I left without a clock. Every storm panicked until that was fixed.

## What is left

`revision + 1` in a double is still `revision`. Bursts [now take a step of 6.4 µs](../bugs/bug-revision-in-a-double.md), so only a range that takes over 156,250 writes a second gives out revisions that may not convert back.
