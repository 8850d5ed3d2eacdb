package enginefs

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBufferedTableIsSyncedAndReadExactly(t *testing.T) {
	disk, rnd := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	want := make([]byte, 3*transferBytes+1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	w := must(bufferedFS{disk}.Create("1.sst", vfs.WriteCategoryUnspecified))
	for rest := want; len(rest) > 0; {
		rest = rest[must(w.Write(rest[:min(len(rest), 5000)])):]
	}
	check(t, w.SyncData())
	check(t, must(disk.OpenDir("")).Sync())

	r := must(bufferedFS{disk.CrashClone(vfs.CrashCloneCfg{})}.Open("1.sst", vfs.SequentialReadsOption))
	for range 1000 {
		got, at := make([]byte, 1+rnd.IntN(1<<rnd.IntN(18))), rnd.IntN(len(want))
		n, err := r.ReadAt(got, int64(at))
		equal(t, bytes.Equal(got[:n], want[at:min(at+len(got), len(want))]), true)
		equal(t, err == io.EOF, n < len(got))
	}
	check(t, r.Close())
	check(t, w.Close())
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t *testing.T, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}
