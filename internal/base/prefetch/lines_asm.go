//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches every cache line that holds one of the size bytes at p.
//
//go:noescape
func lines(p unsafe.Pointer, size uintptr)
