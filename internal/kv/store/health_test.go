package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLongFetchIsHungOnlyOnceItsReadsStop(t *testing.T) {
	c := newStepped(t)
	s, disk := c.stores[0], vfs.NewMem()
	table, err := s.reads.Wrap(disk).OpenReadWrite("table", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	s.fetch(&s.callFetches, fetch{then: func() {}, read: func() error {
		for range 20 {
			_, _ = table.ReadAt(nil, 0)
			if c.runUntil(500*time.Millisecond, s.Hung) {
				t.Error("a store whose reads take half a second each is taken for hung")
				return nil
			}
		}
		if !c.runUntil(engineStall+time.Second, s.Hung) {
			t.Error("a fetch that gets nowhere goes unnoticed")
		}
		return nil
	}})
	c.runTasks()
}
