# How does a cluster move to a new format?

It runs at one version, which `seam upgrade` raises in two steps by gossip. First every folder comes to refuse older builds. Only then does any store use the new formats.
[Folders of 9dd52c34](old-folders.md) are a matter of their own.

## The problem

Every change of a format used to refuse the older data folder and the older peer. That was safe, and it made every upgrade an outage and a reload.

A first version number did not end that. Nothing was ever gated on it, formats went on changing beside it, and the scenario `upgrade` passed because the commit that it started from was moved twelve times.

## The options

They were weighed by argument.

| option | what is wrong with it |
| --- | --- |
| The version rises by itself once all nodes can run at it. This was built, and is in 9dd52c34. | The last node's restart closes the way back, just when a release is first tried in full. |
| The version lives in a range. | A node must know it before it opens its store, and when that range is down. |
| An operator's command, and one step of gossip. | A leader that has heard sends new entries to a follower that has not. An old build then opens that follower's folder, and its replicas halt. |
| **An operator's command, and two steps.** | A cluster stays at the old version if nobody runs it, so `seam status` asks for it. |

The command refuses while a node is down, since its last word may be from a program that has since been replaced. A node can still be taken back just as the command runs.
Its folder then never gets the version, so the cluster stays at the old one and serves, until that node is upgraded again.

`node.max-version` is no longer needed to keep the way back open. It stays because command lines have it.

## A real change to test with

This stand-in was [removed in 0.4](dropping-a-release.md), whose tests upgrade a real cluster of 0.3.

All formats since 9dd52c34 are one version, so there is no second release to upgrade to. The build tag `nextversion` adds one, in which leaders compress entries of writes. A build without it halts a replica at such an entry.
In one simulated storm, entries of 259 and 662 bytes became 90 and 171, but its values are mostly zeros. Speed was not measured, and it is in no release.

| test | result |
| --- | --- |
| `TestRollingUpgradeDuringAStorm`: builds go back and forth during a storm with an operator's mistakes | 60 seeds passed, and 6 are kept |
| Scenario `upgrade-calm`: 4 processes, 7 restarts, one of them back, under a ledger at 500 ops/s | 0 failed and 0 wrong. The longest write took 82 ms. |
| Scenario `upgrade`: the same under a storm's load, with a kill | Every check held. |
| `seam upgrade` in those two | 251 and 485 ms, on four crowded cores |

## Wrong guesses

The simulator first said that no store had made a write durable. It finds a write's nonce in the bytes that are synced, and compression hides that.
Then the new format seemed never to be used. The simulator drops log lines that have no attributes, and the test looked for one.

## Changed fault tests

- The scenario `upgrade` started from commit 91e8acee, whose peers are now refused. It now goes from this build to the one with the tag, under the same load, with the same kill and one node taken back.
  It no longer skips without the history. It also requires the new format to be unused before `seam upgrade` and used after, and the old build to be refused. `upgrade-calm` is new.
- `TestClusterVersionRisesOnlyWhenAllCan` expected the version to rise by itself. It now requires that it does not, and that the command refuses beside a node that is old or down.
- The simulator's check that an acknowledged write is durable on two stores also accepts the whole of a compressed entry that has the write. Only the new test turns that on.
