# Status did not tell of refusals for want of memory

## How it showed

In the first run of the scenario `swamped` (seed 847058849), scans through the etcd API were refused with `ResourceExhausted`, and status named no node as overloaded (P53).

## The cause

Status knew of the requests that the store or the shedder had refused. It did not know of those for which the clients' pool of memory had no room.

## The fix

The pool notes each refusal, and the node looks once a second, when it reviews the pool. So status can be that much late with these. `TestRefusalForWantOfMemoryShowsAsOverload` fails without the fix.
With it, the same seed had seven probes refused, and status said so after each. It costs nothing.

## What is left

A connection that has too many unfinished calls is refused another, and one that holds too much is dropped. Status tells of neither.

## A second reader

By reading, both callers of the pool's refusals are covered, and work that can be done without is rightly not counted. One client that is over its own share has the node named,
which is true, since that client is refused as overload. It does not count as an unavailable range. No fault was found, and it changed no test.
