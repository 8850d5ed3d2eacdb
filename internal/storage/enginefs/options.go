package enginefs

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble writes a file of its options each time that it opens, before it logs anything.
const optionsPrefix = "OPTIONS-"

// The file has no checksum, so a size that no engine has is passed over.
var memTableOption = regexp.MustCompile(`\smem_table_size=(\d{1,9})\s`)

// LoggedMemTableBytes returns the size of the memtables for which the logs in dir were written. It is 0 if
// that is not known, and if there is only one log, since an ingest is never replayed without the next.
func LoggedMemTableBytes(disk vfs.FS, dir string) (bytes int64) {
	names, _ := disk.List(dir) // Pebble will meet the same error
	if first := slices.IndexFunc(names, isLog); !slices.ContainsFunc(names[first+1:], isLog) {
		return 0
	}
	for _, name := range names {
		if strings.HasPrefix(name, optionsPrefix) {
			content, _ := readFile(vfs.Root(disk), disk.PathJoin(dir, name)) // beneath whatever would fail the store for a bad sector
			if found := memTableOption.FindSubmatch(content); found != nil {
				size, _ := strconv.ParseInt(string(found[1]), 10, 64)
				bytes = max(bytes, size)
			}
		}
	}
	return bytes
}
