# The manual

## The problem

A trial as a payments team could not find a tutorial, advice on keys, or what to do for a given symptom. Two thirds of the README's 2,967 words were limits and known issues, and the trial quoted five sentences that it could not understand.
The guides had 61,000 words, and the glossary had over a hundred terms. Each fix had added a sentence beside the last, so the rare case took as much room as the usual one: the four rules on snapshots had less than half the words of R22.

## The options

| option | outcome |
| --- | --- |
| Say the same in fewer words. | Earlier edits had done that, and it is what made the sentences unreadable. |
| Say less, and move the rest here. | Chosen. The guides have about 30,000 words, and the README under 900. |
| Put the guides in folders by audience. | Not done. Error messages and help texts name the files, and an index gives the same order. |
| Generate a page for each command with cobra's `doc` package. | Not tried. It would repeat the six common flags on over forty pages, and `--help` has the same text. One generated table lists the commands. |

[The design in detail](design-details.md), [the steps that cannot be undone](irreversible-steps.md), [the list of promises](../reviews/promise-list.md) and [the runs under faults](../runs/resilience.md) were parts of the manual.

## Words

In the guides, *witness* is now only the voter that confirms a read, *seal* is only a scan's step, *vote* is only Raft's, *history* is only old versions, and *backup* is only what `seam backup` writes.
A folder that was put back is an *old disk*. *Vouch* is gone, and *recovery* is left only for what the first release did, and as the name of one check. **The code and some of its messages still use the other meanings.**

## The tutorial's test

It runs the page's commands in one bash, against two clusters on free ports. It waits only for the output of commands, and has no sleep.

- A feed never ends, so the page pipes it into `grep -m 2`. The feed starts from a pin, so neither a slow reader nor a slow machine can outlast the history.
- Each timestamp on the page must stand for one real timestamp throughout. That checks that a repeat, even in the restored cluster, gets the first answer.
- The JSON library puts a space after commas in some builds and not in others, so the test allows both.
- Statements need a transaction, which the `seam` command cannot send. So the page uses curl, and the test is skipped where there is none. CI installs it.

On two shared cores it passed 20 runs in a row, at about 6 s each. It also passed 60 with five running at once, and 3 under the race detector. It failed, as it should, when one balance on the page was changed.

## Release 0.4

The manual had grown back to 56,000 words, and for the same reason: each feature had added sentences beside the old ones. This time the aim was that a newcomer can parse each sentence, and length came second. **The manual as a whole did not get shorter.** What was cut went again on explanations.

| page | before | after | what was done |
| --- | --- | --- | --- |
| README | 1,142 words | about 800 | Its Go program now runs against `seam local`. It had needed three hosts and certificates. |
| changelog | 2,144 | 1,400 | It is grouped by reader, and the fixes by harm. The steps of older releases went to one page. |
| architecture | 7,205 | 7,840 | It follows four journeys. Each opens with the steps of one request, and the rules follow. |
| `earlier-changes.md` | 2,963 | | It is now `upgrading-older.md`, with all else that only a cluster of 0.2 or 0.1 needs. |

**The architecture got longer.** Its 57 rules are cited by code and mutants, and to shorten them again would have made the same riddles. Moving them to a page of their own was weighed, but a rule is hard to read away from the request that it guards.

**The older changes were not deleted**, since Seam promises to open the data of 0.1 and 0.2, and their users must still take those steps. About 35 rows went that asked for no step before the upgrade. A few had facts that no guide gave, which moved there.

**Marking each feature that needs cluster version 4** was tried in the changelog, and dropped: nearly all of them do, and the first list of marks missed several.

### Following the guides

The README, `make demo`, the packages' examples and the commands of the guides to security, backups, the standby, archives, salvage, operations and upgrading from 0.3 were run from a fresh clone. No answer was wrong. These were the stumbles:

- The steps to build against a checkout lacked `go mod tidy`, and so failed.
- A transfer whose request ID lay outside its certificate's prefixes was refused with a message about keys, although all its keys were allowed. It now names the ID.
- With a relative `--log-dir`, the `ln -s` that a node prints for moving its log made a link to nothing. The node then refused to start, and lost nothing.
- The help of `--http` did not say that it takes writes, and that of `--log-dir` still described two syncs.
- A revoked certificate gave only "tls: bad certificate".
- `seam backup --follow --detach` did not say that the backup goes on. The first fix said so on standard error, and three tests failed, since a command that succeeds writes nothing there.
- The limits said that a cursor has no limit in bytes, which it had gained. The README and the guide to feeds gave different delays for a feed.

Two stumbles are left. `seam init` with a `--timeout` of 8 s or less says only "no answer in time", where the default names the node that is missing. And a command with a revoked certificate may report a broken pipe, if the node hangs up first.

A test now checks that every command and flag in the guides exists. The steps for systemd, LUKS, Docker, Kubernetes and Amazon's S3 were not run.
