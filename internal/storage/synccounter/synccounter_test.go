//go:build linux

package synccounter

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/storage/synccounter/countertest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// swap opens a counter, stores a new value, and returns the old one.
func swap(t *testing.T, f *File, err error) [2]uint64 {
	t.Helper()
	must(t, err)
	incarnation, seq := f.Load()
	f.Store(7, 42)
	must(t, f.Close())
	return [2]uint64{incarnation, seq}
}

var blank, stored = [2]uint64{}, [2]uint64{7, 42}

func TestCounterLastsUntilRemoved(t *testing.T) {
	dir := countertest.Dir(t)
	for round := range 2 {
		for _, want := range [][2]uint64{blank, stored} {
			f, err := Open(dir, 1)
			if got := swap(t, f, err); got != want {
				t.Errorf("round %d: got %v, want %v", round, got, want)
			}
		}
		must(t, Remove(dir, 1))
	}
	must(t, Remove(dir, 1))
}

// The lock of a killed process can outlast it.
func TestCounterIsTakenOverOnceItsLockGoes(t *testing.T) {
	dir := countertest.Dir(t)
	dying, err := Open(dir, 1)
	must(t, err)
	dying.Store(stored[0], stored[1])
	closed := make(chan error)
	time.AfterFunc(time.Millisecond, func() { closed <- dying.Close() })
	f, err := Open(dir, 1)
	must(t, <-closed)
	if got := swap(t, f, err); got != stored {
		t.Errorf("got %v", got)
	}
}

func TestPeakLastsUntilAReboot(t *testing.T) {
	path := filepath.Join(countertest.Dir(t), "counter")
	for _, run := range []struct {
		boot string
		want uint64
	}{{"first", 0}, {"first", 99}, {"second", 0}} {
		f, err := open(path, []byte(run.boot))
		must(t, err)
		if got := f.Peak(); got != run.want {
			t.Errorf("%s boot: the peak is %d, want %d", run.boot, got, run.want)
		}
		f.SetPeak(99)
		swap(t, f, nil)
	}
}

func TestCounterFromBeforePeaksKeepsItsCount(t *testing.T) {
	path := filepath.Join(countertest.Dir(t), "counter")
	f, err := open(path, nil)
	swap(t, f, err)
	must(t, os.Truncate(path, 80))
	f, err = open(path, nil)
	if got := swap(t, f, err); got != stored {
		t.Errorf("got %v, want %v", got, stored)
	}
}

func TestCounterInDoubtIsBlank(t *testing.T) {
	for name, spoil := range map[string]func(path string) (bootID string, err error){
		"reboot":    func(string) (string, error) { return "second", nil },
		"cut short": func(path string) (string, error) { return "first", os.Truncate(path, 20) },
		"a copy": func(path string) (string, error) {
			content, err := os.ReadFile(path)
			return "first", errors.Join(err, os.WriteFile(path+"2", content, 0o600), os.Rename(path+"2", path))
		},
		"garbage": func(path string) (string, error) {
			return "first", os.WriteFile(path, []byte(path + path + path)[:pageBytes], 0)
		},
	} {
		path := filepath.Join(countertest.Dir(t), "counter")
		f, err := open(path, []byte("first"))
		swap(t, f, err)
		boot, err := spoil(path)
		must(t, err)
		f, err = open(path, []byte(boot))
		if got := swap(t, f, err); got != blank {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestFileThatOthersCouldChangeIsRefused(t *testing.T) {
	cases := map[string]func(path string) error{
		"writable":  func(path string) error { return os.Chmod(path, 0o666) },
		"hard link": func(path string) error { return os.Link(path, path+".2") },
		"symbolic link": func(path string) error {
			must(t, os.Rename(path, path+".2"))
			return os.Symlink(path+".2", path)
		},
		"open": func(path string) error {
			f, err := open(path, nil)
			t.Cleanup(func() { f.Close() })
			return err
		},
	}
	if os.Geteuid() == 0 {
		cases["another user's"] = func(path string) error { return os.Chown(path, 1, 1) }
	}
	for name, spoil := range cases {
		dir := countertest.Dir(t)
		f, err := Open(dir, 1)
		swap(t, f, err)
		must(t, spoil(path(dir, 1)))
		if _, err := Open(dir, 1); err == nil {
			t.Errorf("%s: the file was trusted", name)
		}
	}
}

func TestNameOfAStopLastsUntilTheNextStore(t *testing.T) {
	dir := countertest.Dir(t)
	for i, step := range []struct {
		do   func(*File)
		want uint64
	}{
		{func(f *File) { f.Store(0, 42) }, 0},
		{func(f *File) { f.SetStop(9) }, 9},
		{func(f *File) { f.SetPeak(50) }, 9},
		{func(f *File) { f.Store(0, 42) }, 0},
	} {
		f, err := Open(dir, 1)
		must(t, err)
		step.do(f)
		must(t, f.Close())
		f, err = Open(dir, 1)
		must(t, err)
		if _, seq := f.Load(); seq != 42 || f.Stop() != step.want {
			t.Errorf("after step %d, the count is %d and the stop %d", i, seq, f.Stop())
		}
		must(t, f.Close())
	}
}
