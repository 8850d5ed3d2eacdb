# A salvage applied two attempts of one payment

**How it showed.** `TestEveryStateOfAPaymentIsSettledSafely` excused a leg that applied twice if its range and its request ID's had both lost entries. A second reader narrowed that to disks that were restored unseen, and it passed.
But its second attempt began only once the first was barred. A repeat through another node prepares at once, and waits only at the request ID. With that step added, it paid twice.

1. A range logs the second attempt's Prepare. Its leader is deposed, and then logs the first attempt's Commit.
2. The new leader bars the first attempt. The second commits, at another home.
3. Only the deposed leader survives, and the request ID's range loses its majority too.

The salvage replayed the Commit, and applied the second attempt's hold to the same key. It listed the first as undecided. The deposed leader may also have logged the second one's Resolve, with the same result.

| option | against |
| --- | --- |
| Cut a minority's tail at every unproven Commit. | A follower's tail mostly has acknowledged writes, and all those after the first open transaction would go. |
| Cut it if another attempt has the same request ID. | That attempt's ID may be lost. |
| **Cut it if an attempt with the same ID, or none that is known, writes one of the Commit's keys.** | On a busy key, transactions without IDs can cut a tail for nothing. The span is reported as lacking those writes anyway. |

**What is left.** A disk that was restored unseen makes such a tail look like a majority's. Cutting that would lose writes after a mere reboot. So the Commit is applied, and listed with its legs.
The enumeration allows a second application only there, and only if the request ID's range has lost entries too.

**The test** fails under each of the mutants `rival-cuts-a-tail` and `resolved-rival-cuts-a-tail`. With `-lossy-ranges 2` it passed 575,238 salvages.
