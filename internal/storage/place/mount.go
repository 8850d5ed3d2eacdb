package place

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
)

// MaxMount is the length of the longest Mount, since a cluster records them.
const MaxMount = 120

const typeMark = " (type "

// Mount names the file system on which a folder lies, or would lie if it were made. It is "" for S3, and if that is not known.
// The type is part of the name, since a container or a systemd unit keeps its own mount point when the share behind that is gone.
func Mount(name string) string {
	if !filepath.IsAbs(name) {
		return ""
	}
	existing, _ := resolve(name)
	point, kind, err := mountOf(existing)
	mount := fmt.Sprintf("%s%s%x)", strings.ToValidUTF8(point, "?"), typeMark, kind)
	if err != nil || len(mount) > MaxMount {
		return ""
	}
	return mount
}

// resolve follows the links of as much of a path as exists.
func resolve(name string) (existing, rest string) {
	for {
		existing, err := filepath.EvalSymlinks(name)
		if err == nil || name == filepath.Dir(name) {
			return existing, rest
		}
		name, rest = filepath.Dir(name), filepath.Join(filepath.Base(name), rest)
	}
}

// Used describes a folder for the cluster's record.
func Used(name, mount string, archive bool) *seampb.UsedFolder {
	used := &seampb.UsedFolder{Parent: xxhash.Sum64String(filepath.Dir(name)), Mount: mount}
	if archive {
		used.Archive = xxhash.Sum64String(name)
	}
	return used
}

// LostMount returns the mount of an earlier folder on which a new one would lie, if that is no longer mounted.
// The newest that says anything decides, so they must come first. The root's mount is never lost, and differs from one machine to the next.
func LostMount(name string, earlier []*seampb.UsedFolder) string {
	now, path := Used(name, Mount(name), false), filepath.Join(resolve(name))+"/"
	for _, used := range earlier {
		switch point := mountPoint(used.Mount); {
		case now.Mount == "", used.Mount == now.Mount && used.Parent == now.Parent:
			return ""
		case used.Mount != now.Mount && len(point) > 1 && len(point) >= len(mountPoint(now.Mount)) && strings.HasPrefix(path, point+"/"):
			return used.Mount
		}
	}
	return ""
}

func mountPoint(mount string) string { return mount[:max(strings.LastIndex(mount, typeMark), 0)] }
