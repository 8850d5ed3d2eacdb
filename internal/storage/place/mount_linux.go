package place

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

func mountOf(dir string) (point string, kind int64, _ error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return "", 0, err
	}
	for dir != "/" && mountID(dir) == mountID(filepath.Dir(dir)) {
		dir = filepath.Dir(dir)
	}
	return dir, int64(fs.Type), nil
}

// mountID has the device too, since a kernel before 5.8 gives no ID.
func mountID(dir string) [3]uint64 {
	var stat unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_MNT_ID, &stat) // a folder that cannot be seen ends the walk
	return [3]uint64{stat.Mnt_id, uint64(stat.Dev_major), uint64(stat.Dev_minor)}
}
