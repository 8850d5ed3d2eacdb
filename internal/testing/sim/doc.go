// Package sim runs the production store code in a world made from a seed: one
// goroutine, virtual time, and a network, disks and clocks that misbehave. The
// same seed and commit give the same run, byte for byte.
//
// Run is the random test: storms of requests, merges and faults, each followed by
// healing. A Cluster can also be driven step by step, holding messages and tasks
// to force one schedule, which is what package scenario does.
//
// Either way the promises are checked throughout. Answers go to package oracle,
// invariants.go and leaders.go watch the stores, audit.go compares what they say with
// what is on their disks, rehearse.go restarts a copy of the cluster without one of
// them, and heal.go says what a healthy cluster looks like.
//
// The unit of interleaving is one round of a worker, one background task, or one
// call into a store. Races within those are for the race detector.
package sim
