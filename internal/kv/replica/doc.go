// Package replica is one copy of one range. It is made of four parts, each a package:
//
//   - admission takes requests, and reads for them, parks them or proposes them;
//   - raftgroup elects a leader and commits entries;
//   - apply holds the replicated state, applies entries to it, and returns what they did;
//   - lifecycle has the replica's state, and the gate that every read passes.
//
// Two more stand beside the path of a request: controller decides on splits, merges and moves
// while the replica leads, and consistency compares its data with that of others.
//
// This package joins them, and makes the transitions of the lifecycle. raft.go and parts.go are
// all that they can ask of it. Begin with apply.go, which takes an entry through all four.
//
// A replica has no goroutine, lock or timer of its own. Its store calls it in
// three ways, and each exported method says which:
//
//   - On its worker. One worker owns the replica, and calls it in rounds: first
//     with inputs (Step, its requests, and its alarm), then its group's Advance, Apply and Publish.
//   - Exclusively, while no worker is in a round. Whatever involves two replicas
//     happens here: applying a split or a merge, installing a snapshot, and
//     collecting a replica.
//   - From anywhere. These methods see only the published View.
//
// Rules such as R8 are stated in docs/architecture.md.
package replica
