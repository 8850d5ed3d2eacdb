//go:build !race

package hugepage

import (
	"sync/atomic"
	"unsafe"
)

// touch has no safe point, so the collector never sees a pointer into memory that may be free.
//
//go:nosplit
//go:nocheckptr
func touch(address uintptr) { atomic.AddUint32((*uint32)(unsafe.Add(nil, address)), 0) }
