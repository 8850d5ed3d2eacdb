package mvcc

import (
	"reflect"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble's Open waits for its first flush, and repeats one that fails for ever, so it would keep its memtables. It begins no
// flush while its own copy of the options says ReadOnly. So that is set until Open has got past the wait, and Close then ends the rest.

// unwedger is Pebble's scheduler only so as to be shown the DB that is opening. Pebble's lock guards its fields.
type unwedger struct {
	pebble.CompactionScheduler
	// waiting is Pebble's copy, until Open has got past the wait.
	waiting *pebble.Options
}

// attach is only for an engine that is closed again at once, since Pebble keeps its usual scheduler to itself.
func (u *unwedger) attach(o *pebble.Options) {
	u.CompactionScheduler, o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), u
	o.EventListener.WALCreated = func(pebble.WALCreateInfo) {
		if u.waiting != nil && u.waiting.ReadOnly {
			u.waiting.ReadOnly = false
		}
		if u.waiting != nil { // later calls may lack the lock, and must only read
			u.waiting = nil
		}
	}
}

func (u *unwedger) Register(goroutines int, db pebble.DBForCompaction) {
	if field := reflect.ValueOf(db).Elem().FieldByName("opts"); field.IsValid() && field.Type() == reflect.TypeOf(u.waiting) {
		u.waiting = (*pebble.Options)(field.UnsafePointer())
	}
	u.CompactionScheduler.Register(goroutines, db)
}

// giveUp is for an engine that has failed, and so writes nothing more.
func (u *unwedger) giveUp() {
	if u.waiting != nil {
		u.waiting.ReadOnly = true
	}
}
