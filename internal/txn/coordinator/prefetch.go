package coordinator

import "github.com/seamkv/seam/internal/base/prefetch"

// A full round's transactions and slots take some 20 MB, so each pass over them would mostly wait for memory (journal/decisions/coordinator-speed.md).

// fetchAhead returns what a pass must call before each item of a list. Fetches then run ahead of it, each so far ahead of the next that the next can follow its pointers.
func fetchAhead[T any](list []T, fetches ...func(T)) (next func()) {
	const distance = 4
	at := 0
	next = func() {
		for depth, fetch := range fetches {
			if i := at - depth*distance; 0 <= i && i < len(list) {
				fetch(list[i])
			}
		}
		at++
	}
	for range len(fetches) * distance {
		next()
	}
	return next
}

// fetchState is for a pass that does not run the transaction.
func (t *Transaction) fetchState() { prefetch.Value(&t.state) }

func (t *Transaction) fetchToMark() {
	for i := range t.uses {
		if l := t.uses[i].slot; l != nil {
			prefetch.Value(&l.wanted)
		}
	}
}

func (t *Transaction) fetchToRun() {
	prefetch.Value(t.plan.Txn)
	for step := range t.plan.Steps {
		prefetch.Value(step)
	}
	for i := range t.uses {
		prefetch.Value(t.uses[i].slot)
	}
}

func (t *Transaction) fetchValues() {
	for step := range t.plan.Steps {
		prefetch.Value(step.Floor)
	}
	for i := range t.uses {
		if l := t.uses[i].slot; l != nil {
			prefetch.Slice(l.cell.Value)
			prefetch.Next(l.changes)
		}
	}
}

func (s *session) fetchToJoin(t *Transaction) {
	for i := range t.uses {
		prefetch.Value(s.byKey.at(t.uses[i].hash))
		prefetch.Slice(t.plan.Legs[i].Key)
	}
}

func (s *session) fetchPlace(l *slot) { prefetch.Value(s.byKey.at(l.hash)) }

func (l *slot) fetchExtent() { prefetch.Value(&l.Extent) }
func (l *slot) fetchKey()    { prefetch.Slice(l.Key) }

func (l *slot) fetchToSeal() {
	prefetch.Slice(l.Key)
	prefetch.Slice(l.cell.Value)
	prefetch.Slice(l.changes)
}

func (l *slot) fetchToSend() {
	prefetch.Slice(l.Key)
	prefetch.Slice(l.part)
}

func (l *slot) fetchWaiting() {
	prefetch.Slice(l.from)
	prefetch.Value(l.waiting)
}

func (l *slot) fetchWaiter() {
	if u := l.waiting; u != nil {
		u.by.fetchState()
	}
}
