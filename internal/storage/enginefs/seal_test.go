package enginefs

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
)

func noise(seed byte, size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func store(t *testing.T, disk vfs.FS, name string, content []byte) {
	f := must(disk.Create(name, vfs.WriteCategoryUnspecified))
	for part := range slices.Chunk(slices.Clone(content), 3001) {
		must(f.Write(part))
	}
	check(t, f.Close())
}

func load(disk vfs.FS, name string) ([]byte, error) {
	f, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

func TestSealedTableIsReadExactly(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{1, pageBytes - 1, pageBytes, pageBytes + 1, 1025 * pageBytes, 3*transferBytes + 1000} {
		disk, want := vfs.NewCrashableMem(), noise(0, size)
		store(t, Sealed(disk, 1, nil), "staged.sst", want)
		check(t, Sealed(disk, 1, NewFailure(func(error) {})).Link("staged.sst", "1.sst"))
		check(t, diskfile.SyncDir(disk, ""))
		fs := Sealed(disk.CrashClone(vfs.CrashCloneCfg{}), 1, nil)
		equal(t, must(fs.Stat("1.sst")).Size(), int64(size))
		for _, option := range []vfs.OpenOption{vfs.RandomReadsOption, vfs.SequentialReadsOption} {
			r := must(fs.Open("1.sst", option))
			for range 300 {
				got, at := make([]byte, 1+rnd.IntN(1<<rnd.IntN(19))), rnd.IntN(size)
				n, err := r.ReadAt(got, int64(at))
				equal(t, bytes.Equal(got[:n], want[at:min(at+len(got), size)]), true)
				equal(t, err == io.EOF, n < len(got))
			}
			check(t, r.Close())
		}
	}
}

// The other table has the same name and size. Its page comes with its sum, as if two writes were lost.
func TestSealedTableGivesNoByteFromElsewhere(t *testing.T) {
	const pages = 5
	disk := vfs.NewMem()
	fs := Sealed(disk, 1, nil)
	store(t, fs, "1.sst", noise(1, pages*pageBytes))
	other := must(load(disk, "1.sst"))
	store(t, fs, "1.sst", noise(2, pages*pageBytes))
	own := must(load(disk, "1.sst"))
	for to := range pages {
		for from := range 2 * pages {
			source := [][]byte{other, own}[from/pages]
			if from == pages+to {
				continue
			}
			mixed, from := slices.Clone(own), from%pages
			copy(mixed[to*pageBytes:][:pageBytes], source[from*pageBytes:])
			copy(mixed[pages*pageBytes+to*sumBytes:][:sumBytes], source[pages*pageBytes+from*sumBytes:])
			store(t, disk, "1.sst", mixed)
			if _, err := load(fs, "1.sst"); !errors.Is(err, ErrDamaged) {
				t.Errorf("page %d at %d: got %v", from, to, err)
			}
		}
	}
}
