package node

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/kv/store"
)

// With --log-dir a store's log is a folder there, and the store has a link to it. So whatever opens
// a store finds its log. The folder's name is random, so no other disk has it. That the log is the
// store's own, and recent enough, is the store's to prove as ever (R21).

func logLink(storeDir string) string { return filepath.Join(storeDir, store.LogFolder) }

// placeLog gives a new store a log in --log-dir. It refuses a store whose log is away, which is no proof of damage.
func (n *Node) placeLog(copied bool) (lock io.Closer, err error) {
	link := logLink(n.path(storeFolder))
	target, err := os.Readlink(link)
	switch _, absent := os.Lstat(link); {
	case err != nil && n.cfg.LogDir == "":
		return nil, nil
	case errors.Is(absent, fs.ErrNotExist):
		if _, err := os.Stat(filepath.Join(filepath.Dir(link), store.StateFolder)); err == nil {
			return nil, fmt.Errorf("the link to its log is missing: find that folder in --log-dir, and run \"ln -s FOLDER %s\"; if it is lost and the other nodes are well, start this one with an empty data folder", link)
		}
		if target, err = n.linkNewLog(link); err != nil {
			return nil, fmt.Errorf("--log-dir: %w", err)
		}
	case err != nil:
		if target, err = filepath.Abs(filepath.Join(n.cfg.LogDir, newLogName())); err != nil { // a relative link would start from the store
			return nil, err
		}
		return nil, fmt.Errorf("its log is in %s, and not in --log-dir: move that folder to %s, and link it with \"ln -s %[2]s %[1]s\"", link, target)
	case !filepath.IsAbs(target):
		target = filepath.Join(filepath.Dir(link), target)
	}
	if _, err := os.Stat(target); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("its log, %s, is missing: mount that disk; if the log is lost for good, run \"mkdir -p %[1]s\", and the store is then refilled, or kept for a salvage", target)
	} else if err != nil {
		return nil, err
	}
	if n.cfg.LogDir != "" && !sameFile(filepath.Dir(target), n.cfg.LogDir) {
		return nil, fmt.Errorf("its log is %s, which is not in --log-dir %s: %s", target, n.cfg.LogDir, relink(link))
	}
	if lock, err = n.cfg.FS.Lock(filepath.Join(target, lockFile)); err != nil && !errors.As(err, new(*fs.PathError)) {
		return nil, fmt.Errorf("its log, %s, is in use by another node: this folder may be a copy of that node's", target)
	} else if err != nil {
		return nil, err
	}
	if err := claimLog(&n.cfg, target, copied); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func relink(link string) string {
	return fmt.Sprintf(`if the log has been copied or moved, link it with "ln -sfn FOLDER %s"`, link)
}

// ownerFile, in a linked log, has the path of the data folder that last used it.
const ownerFile = "OWNER"

// claimLog keeps a copy of a data folder, whose link is its original's, from writing to the original's log.
func claimLog(cfg *Config, log string, copied bool) error {
	own, err := filepath.Abs(cfg.Dir)
	if err != nil {
		return err
	}
	link := logLink(filepath.Join(cfg.Dir, storeFolder))
	noted, _ := os.ReadFile(filepath.Join(log, ownerFile)) // a log of release 0.4 has none
	switch owner := string(noted); {
	case owner == own:
		return nil
	case owner == "" && copied && cfg.LogDir == "":
		return fmt.Errorf("it is a copy, and its log, %s, may be the original's: give --log-dir; %s", log, relink(link))
	case owner != "" && !sameFile(owner, own) && sameFile(logLink(filepath.Join(owner, storeFolder)), log):
		return fmt.Errorf("its log, %s, is that of the data folder %s: if this one replaces that, empty that one; %s", log, owner, relink(link))
	}
	if err := os.WriteFile(filepath.Join(log, ownerFile), []byte(own), 0o600); err != nil { // a full disk must not keep the store shut
		cfg.Logger.Warn("cannot note whose log this is", "err", err)
	}
	return nil
}

func sameFile(a, b string) bool {
	first, _ := os.Stat(a)
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

func newLogName() string { return "log-" + rand.Text()[:12] }

func (n *Node) linkNewLog(link string) (target string, err error) {
	if _, err := os.Stat(n.cfg.LogDir); errors.Is(err, fs.ErrNotExist) { // to make it could put the log under a mount point
		return "", fmt.Errorf("%s is missing: mount that disk, or make the folder on it", n.cfg.LogDir)
	}
	if target, err = filepath.Abs(filepath.Join(n.cfg.LogDir, newLogName())); err != nil {
		return "", err
	}
	if err := errors.Join(os.MkdirAll(target, 0o700), os.MkdirAll(filepath.Dir(link), 0o700)); err != nil {
		return "", err
	}
	n.syncParents(target) // first, or a power cut could leave a link to nothing
	if err := os.Symlink(target, link); err != nil {
		return "", err
	}
	return target, diskfile.SyncDir(n.cfg.FS, filepath.Dir(link)) // or one could leave a state with no link
}

// withItsLog runs remove on a store that is no longer used, and then deletes the log that it had in --log-dir.
func (n *Node) withItsLog(storeDir string, remove func() error) error {
	target, _ := os.Readlink(logLink(storeDir))
	present, _ := os.Readlink(logLink(n.path(storeFolder)))
	if err := remove(); err != nil || target == "" || !sameFile(filepath.Dir(target), n.cfg.LogDir) || target == present && storeDir != n.path(storeFolder) {
		return err
	}
	return os.RemoveAll(target)
}

// logDisk returns a folder on the log's disk, or "" if the log is in the store. The link counts without --log-dir too.
func (n *Node) logDisk() string {
	link := logLink(n.path(storeFolder))
	if info, err := os.Lstat(link); err == nil && info.Mode()&fs.ModeSymlink != 0 {
		return cmp.Or(n.cfg.LogDir, link)
	}
	return n.cfg.LogDir
}

// logDiskUsage returns zeros unless the log has a folder of its own.
func (n *Node) logDiskUsage() (usage vfs.DiskUsage) {
	if dir := n.logDisk(); dir != "" {
		usage, _ = n.cfg.FS.GetDiskUsage(dir)
	}
	return usage
}
