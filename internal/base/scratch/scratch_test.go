package scratch

import (
	"bytes"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func create(t *testing.T, s *Space) *File {
	f, err := s.Create()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	return f
}

func TestTheDiskCanNeitherShowNorChangeABlock(t *testing.T) {
	s, secret := &Space{Dir: t.TempDir()}, []byte("the balance of account 17")
	f := create(t, s)
	offset, length, err := f.Append(secret)
	if got, again := f.Read(offset, length, nil); err != nil || again != nil || !bytes.Equal(got, secret) {
		t.Fatalf("it read %q: %v, %v", got, err, again)
	}
	stored := make([]byte, length)
	_, err = f.file.ReadAt(stored, offset)
	if names, _ := os.ReadDir(s.Dir); err != nil || len(names) > 0 || bytes.Contains(stored, secret) {
		t.Errorf("the folder has %v, and the file %q: %v", names, stored, err)
	}
	if _, err := f.file.WriteAt([]byte{^stored[3]}, offset+3); err != nil {
		t.Fatal(err)
	} else if got, err := f.Read(offset, length, nil); err == nil {
		t.Errorf("a damaged block was read as %q", got)
	}
}

func TestFilesShareAPartOfTheRoomAndGiveItBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var others atomic.Int64
		s := &Space{Dir: t.TempDir()}
		s.free = func(*os.File) int64 { return 80_000 - others.Load() - s.used.Load() }
		first, second := create(t, s), create(t, s)
		offset, length, err := first.Append(make([]byte, 6000))
		if _, _, more := second.Append(make([]byte, 6000)); err != nil || !errors.Is(more, ErrNoRoom) {
			t.Fatalf("the first write gave %v, and the second %v", err, more)
		}
		time.Sleep(mostIdle / 2)
		if _, err := first.Read(offset, length, nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(mostIdle * 3 / 4)
		if first.Room() == 0 || second.Room() != 0 {
			t.Errorf("the file in use has room for %d, and the idle one for %d", first.Room(), second.Room())
		}
		others.Store(60_000)
		time.Sleep(2 * lookEvery)
		if _, err := first.Read(offset, length, nil); err == nil || s.used.Load() != 0 || s.files.Load() != 0 {
			t.Errorf("a full disk left %d bytes in %d files: %v", s.used.Load(), s.files.Load(), err)
		}
	})
}
