# What must be known before a node may go

> A forced removal has since come to [need a safe quorum](lost-majority.md).

`seam node drain` and `seam node remove` act only on descriptors that the ranges have confirmed, and that cover every key. `--force`
cannot wait for that, so it asks every other store, and needs most voters of every key's newest descriptor to answer. The deciding is
a pure package, `inquiry`, which the simulator runs too.

## The problem

The commands believed the directory of the one node that they asked. That is kept in memory, so after a power cut a range whose nodes
were all still down was in nobody's directory. Its nodes "had no replicas" and could be declared gone, after which the range stayed dead
with every disk back. A node that had just restarted said the same of a voter. The client also asked the next endpoint when one refused,
dead nodes counted toward the minimum of three, and `drain` said "can be stopped" of the second node of three. Each was reproduced on real
processes.

## The options

| | why not, or why |
| --- | --- |
| Keep the directory on disk | It would still be a hint: old, and now old for longer. |
| Ask the leaders to describe their ranges, as `range list` does | A deposed leader answers that too. |
| **A current read that returns the descriptor** | Chosen. A majority vouches for it by the path that every read takes, and it costs other reads nothing. |
| Confirmed descriptors for `--force` too | The ranges that need it are the ones that cannot confirm. |
| For `--force`, an answer from every store | With two nodes dead, neither could be declared gone. A majority of each descriptor is enough, since no later one was committed without it. |
| For `--force`, count every voter that answers | The first try. A stale, wide descriptor was taken for the newest of a right half that nobody up had heard of, since its voters answered, though they had long moved on. Seed 123 of `TestRecoveryAtBadMoments` found it. A voter now counts only if it holds that replica, or an older one. |
| For `--force`, count silent voters as remaining | That is how two of three were declared gone in turn while both disks existed. |

## Proof that stays true

A confirmed descriptor is about the past. A leader that has not heard of the removal can add a learner a moment later, and promote it.
Having each leader say that it knows would not bind its successor. So the leaving store itself makes no replica for a learner, and the
ranges are asked only after it has said that it is leaving. It does still make replicas of which it is a voter already, such as the right
half of a split that it missed: refusing those could cost a range its majority.

A finished removal marks the store retired, so that no survey waits for it. Marking it gone would have had its node set the store aside
and join as a new one, which then takes replicas just as the operator shuts it down. A retired store is not shut out, and holds nothing. The
node retires itself if no command is watching.

Two operators are ordered by telling before asking. A drain and a removal are first recorded at the node itself, and a forced removal
at every store that answers, for a minute. A drain that is unsafe only beside another drain succeeds with a warning: draining is harmless, and
people drain several nodes to quieten them.

## Spread

Two more ways of losing a zone or a machine came out of the same tests. A removal beside drained nodes moved ranges wholly into one zone,
because draining stores took no replica; they now take one when no other store keeps the spread. And machines were told apart by zone and name,
so during a change of zones one machine counted as two, and ranges were spread onto it twice. A name in exactly two zones is now one machine. One
in three zones or more is taken for a pattern of naming.

## A forced removal returned too soon

Following the runbook by hand showed it. On three nodes, `seam node remove --force` returned, a second node rebooted at once, and both ranges then waited
for the removed one for good. The command had only recorded the store as gone, and the ranges drop it a second or so later. The storms had never shown this,
because their operator polls `seam status` before a reboot. A warning in the runbook would have left the trap in every script, so the command now waits
until each range has confirmed a descriptor without the store, and each member that answers has applied it. With 31 ranges that took one to two seconds.
It gives up after a minute and says so, because a disputed range drops no member.

## A difference that `seam check` found could not be repaired

With one value changed in a replica's log, `seam check` reported the difference, but that replica served on until the range's own check, up to two hours later.
Lowering `range.check-every` did not help, because each range had already drawn the time of its next check. A range now draws again if that time is further off
than the setting allows. With `10s`, the replica was rebuilt within 28 s. `seam check` itself still changes nothing, since a reader may run it.

## How it is tested

The simulator's storms have an operator who restarts the cluster and declares gone whichever nodes are slow to return, whenever `inquiry`
allows it. With the check for gaps and the need for answers taken out, 4 of the first 300 seeds lost a range for good, the first being seed 25.
Another removes a leaving node at the first moment allowed. The storms on real processes have the first of them as the fault `impatient`.

## What is left

- A store answered `--force` from what it had applied, which may be a change of members behind its own log. [It now shows both](../bugs/bug-forced-removal-on-stale-members.md).
- A leaving node that does not answer cannot say that it takes no learner. If it is up all the same, and a leader that has not heard of the removal
  promotes it, retiring it costs that range one voter, which is then replaced.
