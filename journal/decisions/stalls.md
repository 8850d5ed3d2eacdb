# A node that stalls again and again

## The problem

Two cases on three real nodes showed it, at 500 and 1,000 writes a second in 32 ranges.

- At a node's second freeze, writes waited 6 s, though the others led every range after 0.8.
- A node that froze for 3 s in every 15 got its leaders back each time, so a third of the ranges stopped for most of a second, four times a minute.

## The client

The client gives a node half a second, and twice its round trip more. It took the round trip from a connection's first ping. After a freeze, that ping had been sent to the frozen node, and so had lasted for the rest of the freeze.
The same figure had a second effect. A node that is back within four round trips of being given up is taken for slow, and earns twice the timeout. So each freeze doubled it, up to 8 s.

| option | verdict |
| --- | --- |
| Cap the round trip. | Any cap is wrong for some link, and the timeout still doubles. |
| Take the quickest of all answers. | It is right, but a connection may get no request between two freezes, since the node leads nothing. |
| Time the later pings too. | A node answers several pings with one batch, so an answer can be matched to the wrong one. A far link would then seem near. |
| **The quickest of all answers, and a second ping if the node was down and the first took over 50 ms.** | It costs one round trip, on a far link, after a failure. |

A thin link still needs the longer timeout. Its first ping can be slow because the old connection's bytes are still draining, and its second quick. So a node earns it if it is back within the time that the largest
waiting request could have taken, at 20 µs a byte. That is 4 ms for a small write, and 21 s for the largest.

Afterwards the longest write was 629 ms at the first freeze, and 629 at the second. Over HTTP it was 661 and 538. `TestWritesLeaveAStalledNodeAsSoonAtTheFifthStallAsAtTheFirst` plays five.

## The probation

[A slow store](slow-machines.md) is found by four slow windows of five. Windows are counted in ticks, so a freeze of any length is one window.

| who judges | verdict |
| --- | --- |
| Each peer counts the times that the store fell silent. | It would cover a crash loop too. But a stall under 0.8 s is never silence, nor is a longer one once the timeouts have stretched. Status could not show it. |
| The store, at its first stall. | One pause of a machine would cost 10 s with two leaders, and says little about the next minute. |
| **The store, by the time that its stalls have cost.** | It uses the present probation, its report to the peers, and its line in status. No message changes. |

These were weighed by argument. A stall is a gap of 300 ms between two ticks, or a time in which all of several peers are silent. Each counts for a second at most, and the debt wears off by a second in 200.
Above one second the store sheds all its leaders. So it takes two long stalls within about three minutes, or three of half a second.

- **A stall counts only if the store was leading**, or is avoided already. A pause after a drain is free.
- **It does not count if most peers stalled too**, as when one machine has them all. They say that they lag, for 1.5 s after any such gap.
- **The probation doubles from 10 s to 160**, but is no longer than the store has been stalling. Otherwise ten stalls in ten seconds would earn 160 s.
- **Overworked peers end it**, as they do any other. A stall each minute does less harm than an overload.

In the case above, the node led 11, 10, 4 and then 0 of 32 ranges as its eight freezes began. The longest write in each was 647, 897, 833, 45, 14, 31, 924 and 17 ms.
**The seventh is not explained.** The machine and its disk were shared with builds. A second run, with 10, 9, 2 and then 0 leaders, had 652, 1,067, 875, 18, 20, 11, 7 and 7.

## The stretched timeouts

The second freeze above cost more than the first. A freeze counted as a delay, for which the peers allow a store up to 3 s more, and that takes about ten seconds to fade.
A pause that outlasts the timeout now counts for nothing, unless another ended in the 2 s before it, as they do on a starved machine. The longest writes were then 650, 625, 658 and 639 ms.

In that run the node had leaders again at its fourth freeze. I think that the third came before it had heard that it led, so a stall in the 10 s after a probation now counts too. The next run had 673, 634 and 632 ms, and then 34 at most.

## What is left

- A process that crashes again and again forgets its debt. Each crash costs about 0.3 s.
