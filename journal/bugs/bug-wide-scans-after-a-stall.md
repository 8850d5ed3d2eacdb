# Current scans of many ranges could keep failing

**How it showed.** Under the race detector on crowded cores, `elastic` twice could not count the keyspace for 30 s. In the full `wide`, 1 of 65 current counts succeeded (P35).

**The causes** were found by tracing each attempt, and what had become of the fence of each range that spoiled one.

| cause | fix |
| --- | --- |
| A transfer of leadership that a caller asked for did not wait for fences, as splits and moves do, and the new leader had none. Storms ask for about three a second, and on a slow machine an attempt takes half a second. In a traced run of `elastic`, 49 of 66 failed seals had lost their fence to a transfer, or came to a store that never had it. | It waits for them, for half a second at most. |
| A fault stalls one range's fence, so the writers of all the scan's other ranges wait for a second. Since [F59](f59-shares-by-certificate.md) each of those ranges then took no fence for four seconds, which is as long as `wide` gives a count, and longer than the calm between its faults. **This was a regression.** | The bar lasts as long as the wait did. For the other three seconds fences are taken, but keep no write waiting for over 250 ms, and the first that would have done so bars the rest. |

**The tests** are new cases in the scripts `scan_fence_is_only_a_help` and `scan_waits_unfenced_for_writers`, and `TestFencesThatNeverRestAreSeldomLong`. The mutants are `transfer-waits` and `brief-fences`. No test was changed.

**The cost.** A transfer that a caller asks for can take half a second longer. A reader that never stops fencing takes a quarter of a range's time, where it took a fifth.
A first form did not bar the rest, and ten transfers beside such a reader then took 5.5 to 12 s, where they had taken 4.6.

**What is left.** `elastic` passed under the race detector on two cores that a compiler shared. The full `wide` [still failed](../runs/promise-checks.md), since [the bars that were left](bug-wide-counts.md) were enough for that.
A scan that a fault has stalled still keeps the writers of its other ranges waiting for up to a second.

## A second reader

The brief fences had [a bug of their own](bug-brief-fences-in-turn.md), which is fixed. The wait of a transfer is bounded, and no answer rests on either. No test was changed.
