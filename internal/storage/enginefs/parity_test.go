package enginefs

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOneBadPageOfATableIsMendedAndTwoAreNot(t *testing.T) {
	for _, size := range []int{1, pageBytes - 10, pageBytes, 3*pageBytes + 1000} {
		disk, want := vfs.NewMem(), noise(0, size)
		fs := Sealed(disk, 1, NewFailure(func(error) {}))
		store(t, fs, "staged.sst", want)
		check(t, fs.Link("staged.sst", "1.sst"))
		sound := must(load(disk, "1.sst"))
		for first := 0; first < len(sound); first += pageBytes {
			for second := first; second < len(sound); second += pageBytes {
				bad := slices.Clone(sound)
				copy(bad[first:], noise(1, pageBytes))
				copy(bad[second:], noise(2, pageBytes))
				store(t, disk, "1.sst", bad)
				salvaged := NewFailure(func(error) {})
				salvaged.Rebuild()
				if got, err := load(Sealed(disk, 1, salvaged), "1.sst"); err == nil && !bytes.Equal(got, want) || err != nil && first == second {
					t.Errorf("a table of %d bytes with bad pages at %d and %d gave a salvage %v", size, first, second, err)
				}
				mended := must(Mend(disk, "1.sst", 1))
				got, err := load(fs, "1.sst")
				if err == nil && !bytes.Equal(got, want) || err != nil && (mended || first == second) {
					t.Errorf("a table of %d bytes with bad pages at %d and %d was mended: %v, and gave %v", size, first, second, mended, err)
				}
				equal(t, mended || bytes.Equal(must(load(disk, "1.sst")), bad), true)
			}
		}
	}
}
