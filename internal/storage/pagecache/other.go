//go:build !linux

package pagecache

import "github.com/cockroachdb/pebble/v2/vfs"

// Apply does nothing here.
func (NoAccessTime) Apply(vfs.File) {}

func absent(uintptr, int64, int) bool { return false }

func readCached(uintptr, []byte, int64) (n int, known bool) { return 0, false }

func readUncached(uintptr, []byte, int64) int { return 0 }

// Forget does nothing here.
func Forget(string) {}

// ForgetFile does nothing here.
func ForgetFile(interface{ Fd() uintptr }) {}
