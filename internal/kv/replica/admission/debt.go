package admission

import "time"

// A store hurries a collection that is late, and gives it all the cores that it can use. If even that is too slow, as on
// a disk that reads slowly, the range's writes are rationed. At so many times the grace they may add, in each grace,
// the garbage divided by the square of that number. Its sum is finite, so the garbage is bounded however long that lasts.
// And a range with a great backlog, as after a pin, has a great ration (journal/decisions/pacing-collections.md).
const (
	patiencesPerGrace = 4
	// leastDebt is the garbage below which no writer is slowed.
	leastDebt = 4 << 20
)

// debt is a collection that the replica has waited for since some time. It has no grace if there is none.
type debt struct{ since, grace time.Duration }

// BeginDebt says that a collection would free much, and should end within some time. Only the first call counts, until EndDebt.
func (q *Queue) BeginDebt(patience time.Duration) {
	if q.debt.grace == 0 {
		q.debt = debt{q.host.Now(), patiencesPerGrace * patience}
	}
}

// EndDebt says that no collection is awaited.
func (q *Queue) EndDebt() {
	if q.debt.grace == 0 {
		return
	}
	q.debt = debt{}
	if q.HasWrites() {
		q.owner.Schedule()
	}
}

// ration returns how many bytes a second the callers should write, or 0 if there is no limit.
func (q *Queue) ration() int64 {
	followers, own := q.raft.Replicator().Ration(), q.debtRation()
	if followers == 0 || own == 0 {
		return followers + own
	}
	return min(followers, own)
}

func (q *Queue) debtRation() int64 {
	if q.debt.grace == 0 {
		return 0
	}
	d := &q.machine.Data
	waited, garbage := q.host.Now()-q.debt.since, d.GarbageBytes+d.NamedBytes+d.DatedBytes
	if waited < q.debt.grace || garbage < leastDebt {
		return 0
	}
	return max(int64(float64(garbage)*q.debt.grace.Seconds()/(waited.Seconds()*waited.Seconds())), 1)
}
