# A card ledger from the manual

A model that had read none of the code built a small card ledger with the Python package, from the README and the pages under `docs/`.

Eight threads authorized holds that lasted 10 to 400 ms, captured a part and voided half of them, beside a sweeper. Each step also wrote a journal entry and a numbered statement line.
A cursor kept the journal while `history.keep` was 5 s, and `seam archive` took the journal during the run and after it. There were three nodes of `seam local`.

## What held

The program worked at its first run, of 5,523 transactions. In a second, of 3,462, one node was killed and started again, and then another was killed.
In both, the accounts summed to 0, no hold was left, and the shop had just what the captures said. Each statement was in order and ended in its account's balance.
The archive had exactly the acknowledged entries, and the cursor's feed had each once, with one deletion marked as archival. Twenty calls that were wrong on purpose each got a clear error. A key with a policy expired.

## What tripped it

| what | now |
| --- | --- |
| It gave the package one endpoint, as it would the Go client. Payments then waited 6 s, until that node was back. | The page says that a package uses only the nodes that it is given. |
| A capture can be declined for four reasons, and the page named none. Two differ only in their index. | It has a table. |
| The page did not say that a hold's steps take further legs, or which fields a hold has. | It does. |
| The page on transactions says to make every payment `balanced`, which is invalid for a void. | The page on holds says so. |
| After a void, the same authorization under another request ID holds the money again. | The page says so. The hold's key is gone, so only the ID can tell. |
| Creating a cursor again gave the same answer as creating it. | The answer has `new`. |
| The help for a cursor's `--ttl` gave two defaults. | It says which is a new cursor's. |
| `seam local` ignored `kill 1` from a pipe, so the first run killed nothing. | Left. Its help says that it takes orders from a terminal. |

The TypeScript package was not tried. The scenario `cards` now runs this recipe in a storm.
