//go:build !linux

package place

// Mount is known only on Linux.
func Mount(string) string { return "" }
