package coordinator

import (
	"testing"
	"time"
)

// Another goroutine reads the answer of a transaction that is done.
func TestLatePartLeavesAnAnswerAsItWas(t *testing.T) {
	answered := &Transaction{state: state{owed: 1, done: true}}
	new(session).applied(&slot{waiting: &use{by: answered}}, time.Second)
	if pause := answered.Pause(); pause != 0 {
		t.Errorf("the answer now has a pause of %v", pause)
	}
}
