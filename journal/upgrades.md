# How does a cluster move to a new format?

Each store gossips the newest version that it can run at, and the cluster's version rises once all can run at a newer one. A node uses a version only after its folder names it, so an older program refuses that folder.
There is one version so far.

## The problem

Every change of a format used to refuse the older data folder and the older peer. That was safe, and it made every upgrade an outage and a reload.

## The options

They were weighed by argument.

| option | what is wrong with it |
| --- | --- |
| An operator's command raises the version. | Clusters stay at old versions for years, because nobody runs it. |
| The version lives in a range. | A node must know it before it opens its store, and when that range is down. |
| **Gossip, where the highest wins.** | The last node's upgrade closes the way back, unless `node.max-version` holds it. |

Gossip is only a hint of who is in the cluster, so a node of an older program may join at the moment that the version rises. It is then refused, and exits. That costs time and no data, which is why a hint is enough here.

## How it is tested

A test gives nodes different newest versions, and takes one upgrade back. The scenario `upgrade` builds a recorded earlier commit, and replaces its nodes in turn under the storms' load.
No feature waits for a version yet, so the first that does will be the real test of the rules in `internal/base/version`.
