//go:build !unix

package node

// KeepFilesPrivate does nothing where files inherit their folder's permissions.
func KeepFilesPrivate() {}
