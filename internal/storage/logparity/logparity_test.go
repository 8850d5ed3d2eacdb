package logparity

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const synced = 5*pageBytes + 100

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeLog makes "1.log", whose last page is not synced, and returns its very bytes.
func writeLog(t *testing.T) (*vfs.MemFS, *Folder, []byte) {
	disk, content := vfs.NewMem(), make([]byte, synced+pageBytes)
	rand.NewChaCha8([32]byte{}).Read(content)
	folder := NewFolder(disk, "parity")
	f, err := folder.Cover(disk, nil).Create("1.log", vfs.WriteCategoryUnspecified)
	must(t, err)
	for part := range slices.Chunk(content[:synced], 1500) {
		_, err := f.Write(part)
		must(t, errors.Join(err, f.SyncData(), folder.Save()))
	}
	_, err = f.Write(content[synced:])
	must(t, errors.Join(err, f.Close(), folder.Save()))
	content, err = disk.UnsafeGetFileDataBuffer("1.log")
	must(t, err)
	return disk, folder, content
}

func readLog(t *testing.T, disk vfs.FS, name string) (content []byte, mended bool) {
	f, err := NewFolder(disk, "parity").Cover(disk, func(string, int64) { mended = true }).Open(name)
	must(t, err)
	content, err = io.ReadAll(f)
	must(t, errors.Join(err, f.Close()))
	return content, mended
}

func TestOneBadPageThatWasSyncedIsMendedAndNothingElseChanges(t *testing.T) {
	disk, _, file := writeLog(t)
	sound := bytes.Clone(file)
	for first := 0; first < len(file); first += 514 {
		for second := first + 1; second < len(file); second += 1021 {
			file[first], file[second] = ^file[first], file[second]^1
			want := bytes.Clone(file)
			onePage := first < synced && (second >= synced || first/pageBytes == second/pageBytes)
			if onePage {
				copy(want, sound[:synced])
			}
			if got, mended := readLog(t, disk, "1.log"); mended != onePage || !bytes.Equal(got, want) {
				t.Fatalf("with bytes %d and %d wrong: mended is %v, or it reads otherwise", first, second, mended)
			}
			copy(file, sound)
		}
	}
}

func TestRecordThatIsDamagedOrMisplacedIsNotUsed(t *testing.T) {
	disk, _, file := writeLog(t)
	file[0] ^= 1
	record, err := disk.UnsafeGetFileDataBuffer("parity/1.log.parity")
	must(t, err)
	for at := 0; at < len(record); at += 3 {
		record[at] ^= 1
		if _, mended := readLog(t, disk, "1.log"); mended {
			t.Fatalf("a record whose byte %d is wrong was used", at)
		}
		record[at] ^= 1
	}
	must(t, errors.Join(disk.Rename("1.log", "2.log"), disk.Rename("parity/1.log.parity", "parity/2.log.parity")))
	if _, mended := readLog(t, disk, "2.log"); mended {
		t.Error("another file's record was used")
	}
}

func TestRecordGoesWithItsFile(t *testing.T) {
	disk, folder, _ := writeLog(t)
	must(t, errors.Join(disk.Rename("1.log", "SPARE"), folder.Save()))
	if names, _ := disk.List("parity"); len(names)+len(folder.files) > 0 {
		t.Errorf("%v are left, and %d in memory", names, len(folder.files))
	}
}
