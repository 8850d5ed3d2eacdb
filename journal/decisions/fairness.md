# Fairness among transactions

A transaction that waits keeps younger ones from what it needs, for as long as those ahead of it are getting on. It stands back only once they have stalled.

## The problem

Three kinds of transaction failed after 15 s with no fault, once links took 1 ms: [a span beside add locks](../bugs/bug-span-starved-beside-add-locks.md), [a line beside single adds](../bugs/bug-statement-line-starved.md), and [a span behind lines](../bugs/bug-span-starved-behind-lines.md).
Each way of waiting had its own rule for giving up, and most went by the clock. A waiter cannot simply hold on, since what it waits for may be a range that is away, and all who queue behind it would then be stopped too.

## The options

| option | what came of it |
| --- | --- |
| Mend the three places | The tester's trial did, and a span that paid a fee still took 14 s. A claim that doubles without bound also stops a whole span for seconds behind one stranded lock. |
| Order all transactions by age, and have the older wound the younger | Argued only. Ages would have to be in every Lock and record, and a wound must end a whole session. |
| Queue Locks at the range until they are granted | Argued only. Steps would wait, and with them the Unlocks that they carry. |
| **Keep what one needs while those ahead get on** | Chosen. It changes no message, and nothing that is stored. |

Those ahead are getting on if a batch has just used a key that the claim waits for, or if another session has had the lock for no more than two turns.

## What the simulator found

`TestNobodyStarves` has streams of payments, lines and single adds on five accounts, with one, three or six coordinators, 1 to 100 ms apart. Ten more kinds of request come one after another.
A trip is one way over a link, and a transfer that meets nobody takes about twenty. These are the longest waits in the median crowd and in the worst, in trips.

| | before, of 48 crowds | after, of 480 |
| --- | --- | --- |
| a scan of two spans | out of time in most | 55, 281 |
| a scan that pays a fee | 128, out of time | 50, 475 |
| lines of two accounts | 69, out of time | 50, 217 |
| a current scan outside a transaction | 13, 57 | 22, 121 |

The waits of over 300 were all on links of 1 ms, where a pause of 150 ms is that many trips. With the three known causes mended, it found these too.

- A transaction that needed two keys which other sessions took in turn got each alternately, and lost it to younger ones of its own session. Only a wait for its own session had counted as being passed over.
- A session that had stopped queueing kept its place, and so a free key from everybody, for up to 0.4 s.
- [Two sessions deadlocked](../bugs/bug-guesses-deadlocked.md) over an account and its next line.
- [Long links lost sessions](../bugs/bug-far-links-lost-sessions.md). One guess there was wrong: a leader's patience first followed its slowest recent commit, which one election would have raised for long.

**A wrong guess.** At first every wait in line counted towards keeping one's keys. Under a real load, some transaction at the first coordinator is always in line, so the busiest accounts were kept nearly all the time.
Three nodes then peaked at 33,000 to 53,000 a second, against 64,000 to 68,000 in turns with release 0.4, though the host was noisy. Keys are now kept only after three turns have been lost. The table above is from before that, and 120 crowds since were alike.

## What it costs

Three nodes of two cores, with a fee and Zipf accounts, peaked at 55,900 and 74,400 a second. Release 0.4 did 76,300 and 69,100 in turns with them, and one coordinator 63,500 and 47,700. With spreading forced it was 78,300 and 78,000.
The machine's load was about 80 on 32 cores, and the first of those runs began with 2 s at half speed. So these show no cost, and cannot rule out one of a tenth.

A span that is in line holds back the payments within it, on every node, for a few rounds. Behind a stranded lock it does so for 50 to 200 ms at a time, with ever longer pauses between.
Where nodes are 100 ms apart, a dead coordinator's locks are found after up to 1 s, and not 150 ms. The worst crowds there still keep a payment waiting for over 15 s, since each round takes a second.
