# Two slow voters split their votes again and again

It cost time, and no data.

**How it showed.** `TestNodesWithSlowDisksServeAfterAFailover` allows 45 s, with syncs of 2 s. It was not seen to fail, but its passes took from 12 to 37 s. The logs showed that each split vote cost about 12 s, so a third would have failed it.

**The cause.** [One of two crossing campaigns gives way](../decisions/failover.md), but did so only in its first. On a slow disk an answer waits for the log, so a pre-vote stays open through many campaigns.
There was a second way. A replica that has just begun to be slow has no patience yet, and so asks for pre-votes just after granting one. The first candidate, which waits only for its own log, grants that too.

**The fix.** A replica gives way once in each term, whenever that is, and also to a rival that asks after granting its pre-vote. Only once, since the rival may be unable to win. Dropping a pre-vote is always safe.

| | runs | under 20 s | 20 to 29 s | 32 to 37 s |
| --- | --- | --- | --- | --- |
| before | 84 | 69 | 9 | 6 |
| giving way once in each term | 72 | 70 | 1 | 1 |
| and to a rival that has granted | 80 | 80 | 0 | 0 |

**The tests** are `TestCampaignGivesWayOnceInATermHoweverLongItHasLasted` and `TestCampaignGivesWayToARivalThatNoLongerWill`. The mutants are `yields-once` and `yields-to-a-later-rival`.
