package salvage

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// The first store that is set aside gets this suffix, the next ".aside.2", and so on.
const asideSuffix = ".aside"

type aside struct {
	path   string
	number int
}

// asides returns the stores that were set aside, oldest first.
func (f Folder) asides() (found []aside, err error) {
	dir := f.FS.PathDir(f.Store)
	names, err := f.FS.List(dir)
	for _, name := range names {
		rest, ok := strings.CutPrefix(name, f.FS.PathBase(f.Store)+asideSuffix)
		if number, err := strconv.Atoi(strings.TrimPrefix(cmp.Or(rest, ".1"), ".")); ok && err == nil {
			found = append(found, aside{f.FS.PathJoin(dir, name), number})
		}
	}
	slices.SortFunc(found, func(a, b aside) int { return a.number - b.number })
	return found, err
}
