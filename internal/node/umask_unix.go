//go:build unix

package node

import "syscall"

// KeepFilesPrivate denies other users every file that the process creates from now on,
// whatever the mode of the data folder, which may be a mount point that others share.
func KeepFilesPrivate() { syscall.Umask(0o077) }
