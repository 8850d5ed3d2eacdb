package storeenv

import "time"

// An election or a transfer is about rushPerReplica of work. If all of a large store's ranges had one at once, those
// that somebody waits for would queue behind the rest, and then time out (journal/decisions/a-million-ranges.md).
const unhurriedReplicas, rushPerReplica = 10_000, 100 * time.Microsecond

const (
	// manyReplicas are more than could change their leaders together, and not hold up the others.
	manyReplicas = 1000
	// Most stores that fall silent are back within usualAbsence.
	usualAbsence = 30 * time.Second
)

// NoteReplicas is told how many the store has.
func (e *Env) NoteReplicas(n int) { e.replicas.Store(int64(n + e.FeignedReplicas)) }

// Replicas returns that number.
func (e *Env) Replicas() int { return int(e.replicas.Load()) }

// HasManyReplicas reports whether the store's idle ranges keep their leaders for as long as they can.
func (e *Env) HasManyReplicas() bool { return e.Replicas() > manyReplicas }

// Rush is the time over which the store's idle ranges spread something that they all must do. It is 0 unless they are very many.
func (e *Env) Rush() time.Duration {
	return time.Duration(max(e.Replicas()-unhurriedReplicas, 0)) * rushPerReplica
}

// BriskPace is the least time in which all the store's ranges could hold elections.
func (e *Env) BriskPace() time.Duration { return time.Duration(e.Replicas()) * rushPerReplica }

// Leisure is when the idle ranges among many replace a leader whose store has failed: after a wait for its return, and then
// spread over some time. Unless there is a rush, that ends before the store is dead, which only a leader can act on.
func (e *Env) Leisure() (wait, spread time.Duration) {
	wait = min(usualAbsence, e.Settings().NodeDeadAfter/4)
	return wait, max(2*wait, e.Rush())
}
