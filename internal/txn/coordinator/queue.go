package coordinator

import (
	"slices"
	"time"
)

// One that has been kept out for longestQueue is refused. Its caller would soon give up, and the work be wasted.
const longestQueue = time.Second

// A queue has the transactions that have asked for no lock yet. It takes from each share in turn.
type queue struct {
	lines []line
	turn  int
	count int
}

type line struct {
	share   uint16
	waiting []*Transaction
}

func (q *queue) lineOf(share uint16) *line {
	for i := range q.lines {
		if q.lines[i].share == share {
			return &q.lines[i]
		}
	}
	q.lines = append(q.lines, line{share: share})
	return &q.lines[len(q.lines)-1]
}

func (q *queue) push(t *Transaction) {
	l := q.lineOf(t.Share)
	l.waiting, q.count = append(l.waiting, t), q.count+1
}

// pushFront puts transactions back, in their order, ahead of the rest.
func (q *queue) pushFront(list []*Transaction) {
	lines := q.lines
	q.lines, q.count = nil, 0
	for _, t := range list {
		q.push(t)
	}
	for _, l := range lines {
		for _, t := range l.waiting {
			q.push(t)
		}
	}
}

// pop returns the next transaction of a share that there is room for, or nil.
func (q *queue) pop(r *room) *Transaction {
	for range q.lines {
		q.turn = (q.turn + 1) % len(q.lines)
		if l := &q.lines[q.turn]; len(l.waiting) > 0 && r.admits(l.share) {
			t := l.waiting[0]
			l.waiting[0], l.waiting, q.count = nil, l.waiting[1:], q.count-1
			return t
		}
	}
	return nil
}

// drop removes those for which fn is true.
func (q *queue) drop(fn func(*Transaction) bool) {
	q.count = 0
	for i := range q.lines {
		l := &q.lines[i]
		l.waiting = slices.DeleteFunc(l.waiting, fn)
		q.count += len(l.waiting)
	}
	q.lines = slices.DeleteFunc(q.lines, func(l line) bool { return len(l.waiting) == 0 })
}
