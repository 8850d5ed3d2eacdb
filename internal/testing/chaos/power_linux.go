package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/seamkv/seam/internal/ops/local"
)

func hasOwnDisk(n *local.Node) bool {
	var own, parent unix.Stat_t
	return unix.Stat(n.Dir, &own) == nil && unix.Stat(filepath.Dir(n.Dir), &parent) == nil && own.Dev != parent.Dev
}

// shutDownDisk stops a node's file system where it stands. It must be the node's own, or the machine's would stop.
func shutDownDisk(n *local.Node) error {
	const shutdown, withoutFlush = 0x8004587d, 2 // FS_IOC_SHUTDOWN, FS_SHUTDOWN_FLAGS_NOLOGFLUSH
	dir, err := os.Open(n.Dir)
	if err != nil {
		return err
	}
	if !hasOwnDisk(n) {
		return errors.Join(fmt.Errorf("%v has no file system of its own", n), dir.Close())
	}
	return errors.Join(unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, withoutFlush), dir.Close())
}
