package gcpace

import (
	"bytes"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestHugeRegionTakesNoMemoryAndChangesNone(t *testing.T) {
	r := hugeRegion(leastHuge)
	if r == nil {
		t.Skip("this machine would not map it")
	}
	resident := func(page uintptr) bool {
		var state byte
		_, _, _ = unix.Syscall(unix.SYS_MINCORE, page, 1, uintptr(unsafe.Pointer(&state)))
		return state&1 == 1
	}
	if slices.ContainsFunc(r[len(r)/2:len(r)-1], resident) {
		t.Error("the region has taken memory before any was needed")
	}

	const size = 32 << 20
	object := bytes.Repeat([]byte{7}, size)
	r.prefault(0, size)
	if kept := bytes.Count(object, []byte{7}); kept != size {
		t.Errorf("%d of an object's %d bytes outlasted a prefault", kept, size)
	}
}
