# Reads of a large value outran the collector

**How it showed.** On a crowded machine of 32 cores, `hostile` failed once: under "large answers that are never read" a node of 512 MiB took 1,152 MiB. With `GOMAXPROCS` at 32 or 34 on seven busy cores,
the attack took 220 to 530 MiB as a rule, and 840 in two runs of eight. 2fe6910f took up to 440 in two runs, so the cause is probably old. With the usual nine processors on those cores it stayed under 340.

**The cause.** A read copies its value up to four times, and the budgets count only the copies that are kept. Any number of goroutines made the others at once: one for each round of high-water marks,
one for each processor, and one for each answer to a retry. Go's limit does not hold such garbage back. A trace showed the heap growing by up to 180 MiB within one collection of a tenth of a second,
and a collection lasts for as long as its threads wait for a core.

**The fix.** For five seconds after a value of 128 KiB or more was read, reads need a place (`server/large.go`), of which a node of 512 MiB has eight. Whoever gets one while the heap is over its limit first waits for
a collection (`gcpace.Brake`). The places alone were not enough: the node still took 540 MiB. Also, a retried call of a batch ends on the goroutine that read it, and the answer to a closed gRPC call is not encoded.
In 30 attacks the node then took 319 MiB at most, against 839 in 30 beside them without the fix.

**The tests** are `TestFewGoroutinesReadAtOnceWhileValuesAreLarge`, `TestBrakeWaitsForACollectionOnlyOverTheLimit`, and `hostile` itself, which is unchanged.

**The cost.** While large values are read, all of a node's reads share those places, and one that has waited three seconds is refused for overload. The speed of that was not measured. Nothing stored or sent changed.
The places begin with the first large answer, and the brake acts between groups of 64 reads, so this is a bound by measurement and not by proof.

## A second reader

The change was read, and its attack was not run again. A batch's calls already ended inside the store, and no read takes a second place while it holds one. Its tests passed ten times with the race detector, and so did the etcd API's, once. No bug was found.
