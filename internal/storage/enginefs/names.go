package enginefs

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A seal ties a table to its name, but a copy of the folder would go on to give out the same names. So each run
// begins its numbers at a random distance beyond all that the folder has. Pebble is shown a file with that number.
const (
	// From firstNumber on, all names have one length, for some 25 million runs.
	firstNumber = 1e17
	longestLeap = 1 << 36
)

// Leap picks this run's numbers, before Pebble opens. If seed is 0, any will do.
func (fs *FS) Leap(seed uint64) { fs.leap = 1 + scramble(cmp.Or(seed, unique()), 1)%longestLeap }

// Run tells this run from any other of the folder, or of a copy of it.
func (fs *FS) Run() uint64 { return fs.leap }

// List has that file the first time, when Pebble is opening.
func (fs *FS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	if fs.leap == 0 || fs.shown != "" {
		return names, err
	}
	var last uint64 = firstNumber
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimSuffix(name, ".sst"), ".log"), 10, 63); err == nil {
			last = max(last, number)
		}
	}
	fs.shown = fmt.Sprintf("temporary.%d.dbtmp", last+fs.leap)
	return append(names, fs.shown), err
}

// IsEarlier reports whether a file's number is from before runs began so.
func IsEarlier(number uint64) bool { return number < firstNumber }

// Salt tells a table from any other of its name.
func (t *Table) Salt() uint64 { return t.salt }

// HasEarlierLog reports whether dir has a log from before runs began so.
func HasEarlierLog(disk vfs.FS, dir string) bool {
	names, _ := disk.List(dir) // Pebble will meet the same error
	return slices.ContainsFunc(names, func(name string) bool {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 63)
		return err == nil && IsEarlier(number)
	})
}
