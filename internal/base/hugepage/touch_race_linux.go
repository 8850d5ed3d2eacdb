//go:build race

package hugepage

// touch leaves the page to madvise. An atomic add of 0 changes no byte, but the detector would count it as a write to whatever lives there.
func touch(uintptr) {}
