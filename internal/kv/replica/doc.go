// Package replica is one copy of one range: its lifecycle, its data, the gate that every
// read passes, and the requests that wait for it. It is made of three other parts:
//
//   - raftgroup elects a leader and commits entries;
//   - rangestate says what splits, merges and changes of members do;
//   - controller decides on those, while the replica leads.
//
// parts.go is all that they can ask of it. Begin with lifecycle.go and gate.go.
//
// A replica has no goroutine, lock or timer of its own. Its store calls it in
// three ways, and each exported method says which:
//
//   - On its worker. One worker owns the replica, and calls it in rounds: first
//     with inputs (Step, Handle, and its alarm), then its group's Advance, Apply and Publish.
//   - Exclusively, while no worker is in a round. Whatever involves two replicas
//     happens here: applying a split or a merge, installing a snapshot, and
//     collecting a replica.
//   - From anywhere. These methods see only the published View.
//
// Rules such as R8 are stated in docs/architecture.md.
package replica
