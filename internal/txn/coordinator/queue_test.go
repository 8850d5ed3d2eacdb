package coordinator

import (
	"slices"
	"testing"
)

// One caller has queued far more than a batch takes.
func TestQueueTakesFromEachShareInTurn(t *testing.T) {
	var q queue
	for range 4 * mostActive {
		q.push(&Transaction{Share: 7})
	}
	other, again := &Transaction{Share: 2}, &Transaction{Share: 2}
	q.push(other)
	q.pushFront([]*Transaction{again})
	r := new(room)
	first := []*Transaction{q.pop(r), q.pop(r), q.pop(r), q.pop(r)}
	if i := slices.Index(first, again); i < 0 || slices.Index(first, other) < i || q.count != 4*mostActive-2 {
		t.Errorf("the other share's two were not among the first four, in order, or %d are left", q.count)
	}
}
