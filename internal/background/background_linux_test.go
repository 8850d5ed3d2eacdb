package background

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyBackgroundWorkIsLowered(t *testing.T) {
	policies := make(chan uint32)
	report := func() {
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			attr = &unix.SchedAttr{Policy: ^uint32(0)}
		}
		policies <- attr.Policy
	}
	if Go(report); <-policies != unix.SCHED_NORMAL {
		t.Skip("the process does not have the usual policy")
	}
	Enable()
	lowered := 0
	for range 50 {
		if Go(report); <-policies == unix.SCHED_BATCH {
			lowered++
		}
		go func() { Enter(); runtime.Gosched() }()
		go report()
		if <-policies != unix.SCHED_NORMAL {
			t.Fatal("an ordinary goroutine ran on a lowered thread")
		}
	}
	if lowered == 0 {
		t.Error("no work was lowered")
	}
}
