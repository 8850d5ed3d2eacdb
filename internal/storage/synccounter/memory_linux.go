package synccounter

import "golang.org/x/sys/unix"

// inMemory reports whether a file is on a file system that no image of a volume holds.
func inMemory(fd int) bool {
	var fs unix.Statfs_t
	return unix.Fstatfs(fd, &fs) == nil && (uint32(fs.Type) == unix.TMPFS_MAGIC || uint32(fs.Type) == unix.RAMFS_MAGIC)
}
