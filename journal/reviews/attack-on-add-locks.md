# An attack on add locks and computed keys

A second reader, who had not written the code, looked for orders of events that break [add locks](../decisions/add-locks.md) or [computed keys](../decisions/computed-keys.md).

## What it found

| fault | kind |
| --- | --- |
| [Slow add locks starved gets, writes and declines](../bugs/slow-add-locks-starve-claims.md) | an outage of one key |
| [Adds behind a lost home's lock stopped the transactions on other keys](../bugs/deferred-adds-fill-the-memory.md) | an outage that spread |
| [Two lines of one account had the same commit time](../bugs/lines-with-one-commit-time.md) | a broken promise |
