package place

import (
	"fmt"
	"path/filepath"
	"strings"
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

// MountPoint returns the folder at which a Mount was mounted.
func MountPoint(mount string) string { return mount[:max(strings.LastIndex(mount, typeMark), 0)] }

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

// LostMount returns the one among some earlier mounts on which a folder would lie, if that is no longer mounted.
// The root's is never lost, and differs from one machine to the next.
func LostMount(name string, earlier []string) string {
	now := Mount(name)
	if now == "" {
		return ""
	}
	path, lost := filepath.Join(resolve(name))+"/", ""
	for _, mount := range earlier {
		point := MountPoint(mount)
		if len(point) > 1 && strings.HasPrefix(path, point+"/") && len(point) >= len(MountPoint(now)) && mount != now {
			lost = mount
		}
	}
	return lost
}
