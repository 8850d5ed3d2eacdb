# Which keepers a clean stop should take

**This is a model, and the store still uses the rule of 0.4.** The model is `internal/testing/model/keepers`.

## The problem

A stop leaves one proof: the sync counter, or [a farewell](farewells.md). The counter serves a restart whatever else fails, and a farewell serves a reboot. A plain SIGTERM does not say which is coming.
The rule that chooses has four clauses, and outside tests got past it in five ways. In the worst, five nodes stopped in turn, the last two never returned, and the other three all counted as rebooted. After a SIGKILL they served.

## The model

It has 14 layouts of three to six machines, with and without zones, some with two stores on a machine. It stops machines in turn, loses some, and asks whether every store that returns keeps its incarnation.
The store's rule is the real `farewell.Choose`. The model shows the outside tests' shared machines, lone zones, cut links and full stops by itself. It has no time, so it cannot show a stop that is cut short.

## A simpler rule

Safety needs only that two sets of grants overlap. With n keepers, a restart may need h grants if a start elsewhere needs n + 1 - h, and that is a majority. Release 0.4 fixes h at half.

1. Take one keeper on each other machine that answers.
2. If two other machines have just stopped cleanly, this is a full stop, so keep the counter. So too with one, if a single keeper is left.
3. If there are four keepers, or three and no machine is down, a reboot may lack one, and a restart needs two.
4. Otherwise, if a machine is down, the one loss has come. A reboot needs all, and a restart any one.
5. Otherwise keep the counter.

A peer that is live but does not answer is neither a keeper nor down.

| stories that fail, on three machines; on more | of | 0.4 | counting machines |
| --- | --- | --- | --- |
| a reboot beside a crash | 204 | 12; 0 | none |
| a reboot beside a clean stop | 204 | 24; 10 | 24; 0 |
| a death during a reboot | 204 | 24; 1 | 24; 0 |
| a restart beside a crash, a stop or a death | 612 | none | none |
| a death during a restart, with a link cut | 768 | 24; 44 | none |
| a full stop in any order, which loses a minority | 38,136 | 0; 9,068 | none |

What is left on three machines is just what the guarantees except, and [no rule can do better](farewells.md#why-three-nodes-cannot-do-better).

## What it costs, and what is open

- A reboot no longer outlasts the loss of a whole zone meanwhile, which three keepers in three zones did. Counting zones in place of machines, where there are enough, may give that back. It was not tried.
- When a whole zone reboots, its third machine takes that for a full stop. Not counting the store's own zone should mend that.
- The farewell must record h, which needs cluster version 5. A build of 0.4 would take a majority, and so could grant a second start.
- A large cluster needs a cap on the keepers. The first two stores of a full stop then outlast only so many losses.
- The model of farewells has been searched with h at half, and must be with h at 1 and 2.

## Wrong guesses

- I hoped to keep the thresholds of 0.4, and so need no new format. The second of five nodes to stop has three keepers, and must outlast the loss of two of them, which takes h = 1.
- The first version let three machines take a sole keeper beside a clean stop. That served the reboot, and failed 24 full stops, which 0.4 survives.
