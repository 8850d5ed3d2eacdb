package storeenv

import "time"

// An election or a transfer is about rushPerReplica of work. If all of a large store's ranges had one at once, those
// that somebody waits for would queue behind the rest, and then time out (journal/decisions/a-million-ranges.md).
const unhurriedReplicas, rushPerReplica = 10_000, 100 * time.Microsecond

// NoteReplicas is told how many the store has.
func (e *Env) NoteReplicas(n int) {
	e.rush.Store(int64(max(n+e.FeignedReplicas-unhurriedReplicas, 0)) * int64(rushPerReplica))
}

// Rush is the time over which the store's idle ranges spread something that they all must do. It is 0 unless they are very many.
func (e *Env) Rush() time.Duration { return time.Duration(e.rush.Load()) }
