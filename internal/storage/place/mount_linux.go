package place

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Mount names the file system on which a folder lies, or would lie if it were made. It is "" for S3.
// The type is part of the name, since a container or a systemd unit keeps its own mount point when the share behind that is gone.
func Mount(name string) string {
	if !filepath.IsAbs(name) {
		return ""
	}
	dir, err := filepath.EvalSymlinks(name)
	for ; err != nil && name != "/"; dir, err = filepath.EvalSymlinks(name) {
		name = filepath.Dir(name)
	}
	var fs unix.Statfs_t
	if unix.Statfs(dir, &fs) != nil {
		return ""
	}
	for dir != "/" && mountID(dir) == mountID(filepath.Dir(dir)) {
		dir = filepath.Dir(dir)
	}
	return fmt.Sprintf("%s (type %x)", dir, fs.Type)
}

// mountID has the device too, since a kernel before 5.8 gives no ID.
func mountID(dir string) [3]uint64 {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_MNT_ID, &stat) // a folder that cannot be seen ends the walk
	return [3]uint64{stat.Mnt_id, uint64(stat.Dev_major), uint64(stat.Dev_minor)}
}
