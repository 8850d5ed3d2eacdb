# A paused replica never answered a survey

**How it showed.** Seed 6002005076 left a range with no leader for good, though every node was up. It cost time and no data.

A store was set aside as damaged, and its node's new store joined the range. That one met a bad page too, so its replica was paused. Then the other two voters lost power.
Since a voter's store was gone, they needed a survey of every store (R19).

**The cause.** A store answered a survey only once its replica had applied all that it knew to be committed, since it might otherwise hide a newer descriptor. A paused replica never applies.
And its store is set aside only when its ranges can do without it, so each waited for the other.

**The fix.** A paused replica already follows the committed changes. Its store now answers once it has followed them as far as it knows the log to be committed. The answer is the newest descriptor of the key
among those that it has applied, has followed to, or has seen split off. That is all that it would have known had it applied them. For any other replica the rule is as it was.

**The tests** are `TestPausedReplicaAnswersSurveysByAllThatIsCommitted`, and the seed. The mutant is `survey-paused`.

**The cost.** Nothing stored or sent has changed. A paused replica publishes its view whenever its log gets on, and keeps one descriptor for each split that it has passed over.

A replica that has halted at an entry which it does not understand still gives no answer. It cannot know what that entry did to its range.

## A second reader

Nothing was found, by reading. The commit index is read before the view, and a replica follows only what is both committed and stable, so an answer still covers all that was known to be committed.
A split or a merge that was passed over is in the answer. No replica of a right half can have data on that store meanwhile, since the paused one has its keys. The mutant `survey-applied` was only respelled.
