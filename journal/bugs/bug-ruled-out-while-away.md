# A voter that was ruled out while away kept no copy

**How it showed.** `seam range keep` promises that each replica which is rebuilt first writes its data to a file. It also ruled out voters that were away.
In a script, one that returned as a member kept its copy, even after a split had been asked for. One that had been replaced meanwhile deleted its replica, though it was right and had never been compared.

**Cause.** A range replaces a silent diverged voter without waiting for a copy, which suits one that a majority has outvoted. Nothing tells the returning replica why it was dismissed.

| option | outcome |
| --- | --- |
| Mark the voter as dropped unheard | Not built. Its objection would reopen what the operator has settled. |
| Say in the descriptor that it owes a copy | Not built. It needs a stored field. |
| **Refuse the command while such a voter is silent** | Chosen. Its return may end the dispute by itself. If it is declared gone, it sets its whole store aside. |

A voter that the leader knows to have kept a copy holds nothing up. What is left is one that answers when the command is given, and dies in the moment before its copy is written.

`TestVoterThatIsAwayIsNotRuledOutWithoutACopy` plays both ways on. Before the fix, its command succeeded.
