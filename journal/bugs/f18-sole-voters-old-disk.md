# An old disk that was its range's only voter

**How it showed.** A node was backed up while it was a range's only voter, as a founder or as the survivor of a recovery. The cluster grew, and the backup was put back. It served
old data, and acknowledged writes that were then lost (P2, P3, P12, X3). That happened even beside its running cluster, when its vetting kept the real nodes out.

**The cause.** A sole voter asks the stores that it knows, and an old copy does not know the later ones. It went on after three seconds of silence, or, if it had a `--join` list, once it met any second store.

**The fix.** It goes on only by what a restore does not roll back (`membership/alone.go`).

- Every `--join` address must have led to a store that its survey asks.
- Its folder must not be a copy. `PEERS` is replaced whenever the node learns of a store, and holds its own inode and time of birth. So any restore of files that changes the list is seen, whatever `--join` says.
  So is a rolled-back disk on a machine that has not rebooted, by the sync counter. The finding is saved until every range has recorded the restart.
- Otherwise it waits for the later nodes or for `seam init --force`, and says so in its log and in `seam status`.

Letting nobody join a node with no `--join` would have closed the same case, but a cluster could then not grow from one node without a new command line.

**The tests.** `TestFoundersOldDiskDoesNotServeAlone`, `TestFoundersRolledBackDiskDoesNotServeAlone`, `TestFoundersOldDiskDoesNotServeWithANewNode`, `TestSurvivorsOldDiskDoesNotServeAlone`,
`TestSoleVoterWaitsForItsSeedsAfterAReboot` and `TestLoneNodeServesAfterARebootAndOnAWordAfterARestore`.

**What it cost.** A sole voter needs one command if its folder was copied to another disk, or has lost `PEERS`, and it cannot prove its disk. One that reboots waits for all its `--join` nodes, or for that command.
`PEERS`, gossip and status have new fields.

**What is left.** Take two histories. In one, a lone node with no `--join` loses power. In the other it is imaged, is joined by two nodes that are then stopped, and has the image put back across a reboot. The disk, down to its inodes, the command line and the messages
are the same. Refusing both would break P11, since a lone node would need an operator after every power cut. So the second serves old data. Naming the later nodes in `--join` closes it. The wait of three seconds is kept for this case alone: it lets running nodes find the image first.

## Changed tests

`TestHistoryOfAFounderThatServedAloneReplacesNothing` needs a founder's copy to serve by itself, which it no longer does unasked. It now gives the copy `init --force` first, and requires the same as before.

`TestCopyRestoreAndWipe`, which tests the tool that runs local clusters, restores a lone node and expects its old value. It now gives that word too.

## A second reader

On real processes a lone node was killed, rebooted, moved with `cp -a`, and grown to two and to three. The founder was then restored from its lone days, and wiped. All of it came back with no new flag.
A moved node that reboots within its first moments, before it has saved that its ranges know it, asks for the word. That errs on the safe side.

The two histories above hold: nothing in the folder, the command line or the messages differs. The only other place to refuse is earlier, when the two nodes join a founder whose `--join` names neither. That founder would have to restart with a new
command line while it is the only voter, which fails requests, against P47. Nothing that it could write instead would outlast the image. So this is one of the README's limits, and the expected failure that played the second history is gone.

A later review accepts this, as a conflict between promises and no more: refusing to grow would close the case, and is ruled out only by P47 and by `--join` being optional.
`TestFoundersImageWaitsAfterARebootOnlyIfItsJoinListNamesALaterNode` now plays that history, and pins both the limit and the README's way round it.

Both changed tests are **as strict**. Each adds the operator's word to its set-up, and asserts what it did. `TestSoleVoterThatWasToldOfOthersWaitsToFindOne` only follows a renamed field.
