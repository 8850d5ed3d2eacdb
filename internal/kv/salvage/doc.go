// Package salvage decides what is left of a cluster that has ended (R36 and R37).
//
//	run.go      the steps, in order
//	plan.go     which replica each span is taken from, and whether it is sound
//	support.go  whether a majority shows that replica's log to be complete
//	damage.go   what is taken in place of keys that cannot be read
//	values.go   how replicas stand in for each other's lost values
//	blind.go    which logged writes count though their keys cannot be read
//	lend.go     how replicas then catch up from each other's logs, whose entries carry.go brings
//	disk.go     what a replica holds once its tail is applied, and the file that it is written to
//	settle.go   what becomes of the transactions that were under way
//	locks.go    what a replica shows of those, and how its locks end
//
// An ended store takes no further step, which its peers cannot tell from a long pause. So the
// stopped disks are a state of the cluster, though they stopped at different moments. If each
// range then elected its best replica and committed that one's tail, with every other message
// delayed, that would be a state too. A salvage works that state out, and writes to no store.
//
// The package has no clock, goroutine or network. Package admin puts the questions.
package salvage
