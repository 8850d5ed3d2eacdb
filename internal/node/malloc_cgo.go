//go:build cgo && linux

package node

/*
#include <malloc.h>

static void tune_malloc(void) {
#ifdef __GLIBC__
	mallopt(M_MMAP_THRESHOLD, 128 << 10);
	mallopt(M_MMAP_MAX, 32 << 10); // half of what Linux allows a process
	mallopt(M_TRIM_THRESHOLD, 1 << 20);
#endif
}
*/
import "C"

// tuneMalloc has the engine's large blocks mapped one by one, so that they go back to
// the system when freed. Left alone, glibc soon takes them from an arena for each
// thread, and each arena stays as large as it ever was.
func tuneMalloc() { C.tune_malloc() }
