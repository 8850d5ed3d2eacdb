package mvcc

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRemainsHaveAnEarlierStateOrNone(t *testing.T) {
	t.Parallel()
	const installed = "n5=v "
	whole, want, vouched := history(t, true, flush)
	eachDamage(t, whole, func(disk vfs.FS, how string) {
		if _, opens := recovered(t, disk, how, vouched); opens {
			return
		}
		e, err := OpenRemains(disk, "db", Options{})
		if err != nil {
			if !errors.Is(err, ErrDamaged) || strings.Contains(how, ".log") || strings.HasPrefix(how, "marker") {
				t.Errorf("%s: %v", how, err)
			}
			return
		}
		if got := metadata(t, e, "n"); !strings.HasPrefix(want, strings.TrimSuffix(got, installed)) || strings.Contains(how, ".log") && !strings.Contains(got, installed) {
			t.Errorf("%s: it holds %s", how, got)
		}
		check(t, e.CloseRemains())
	})
}

func TestLostTableCostsRemainsOnlyItsKeys(t *testing.T) {
	t.Parallel()
	sound := vfs.NewCrashableMem()
	path := addBlocks(t, sound, "abcdefgh")
	for how, harm := range map[string]func(vfs.FS){
		"missing": func(disk vfs.FS) { check(t, disk.Remove(path)) },
		"short":   func(disk vfs.FS) { rewrite(t, disk, path, func(b []byte) []byte { return b[:len(b)/2] }) },
	} {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		harm(disk)
		e := must(OpenRemains(disk, "db", Options{}))
		holes := must(unreadable(e, pebble.IsCorruptionError))
		if _, err := e.Get([]byte("a"), never, Tombstones{}); !pebble.IsCorruptionError(err) || len(holes) != 1 || holes[0].Contains([]byte("h")) {
			t.Errorf("%s: the holes are %v, and a read there gave %v", how, holes, err)
		}
		equal(t, must(e.Get([]byte("h"), never, Tombstones{})) != nil, true)
		check(t, e.CloseRemains())
	}
}

func TestEngineThatWasRefusedOpensOnceItsFileIsBack(t *testing.T) {
	t.Parallel()
	whole, want, vouched := history(t, true, flush)
	for _, name := range must(whole.List("db")) {
		disk := whole.CrashClone(vfs.CrashCloneCfg{})
		check(t, disk.Rename("db/"+name, "mislaid"))
		if _, opens := recovered(t, disk, name, vouched); opens {
			continue
		}
		check(t, disk.Rename("mislaid", "db/"+name))
		if got, _ := recovered(t, disk, name, vouched); got != want {
			t.Errorf("with %s back, it holds %q", name, got)
		}
	}
}

func TestOneBadPageOfATableCostsASalvageNothing(t *testing.T) {
	t.Parallel()
	sound := vfs.NewCrashableMem()
	path := addBlocks(t, sound, "abcdefgh")
	size := int(must(sound.Stat(path)).Size())
	for _, at := range []int{100, size / 2, size - sealedEnd, size - 4096 - 20, size - 1} {
		disk := sound.CrashClone(vfs.CrashCloneCfg{})
		rewrite(t, disk, path, func(b []byte) []byte { b[at] ^= 1; return b })
		requireWhole := func(e *Engine) {
			holes := must(unreadable(e, pebble.IsCorruptionError))
			if v, err := e.Get([]byte("a"), never, Tombstones{}); v == nil || len(holes) > 0 {
				t.Errorf("with byte %d of %d bad, the holes are %v, and a read gave %v", at, size, holes, err)
			}
		}
		e := must(OpenRemains(disk, "db", Options{}))
		requireWhole(e)
		check(t, e.CloseRemains())
		e = must(Open(disk, "db", Options{Damaged: func(error) {}, Logger: slog.New(slog.DiscardHandler)}))
		check(t, e.RebuildPages())
		requireWhole(e)
		check(t, e.Close())
	}
}

func TestFailureFromBeforePagesWereRebuiltLeavesNoHole(t *testing.T) {
	disk := vfs.NewCrashableMem()
	rewrite(t, disk, addBlocks(t, disk, "abcdefgh"), func(b []byte) []byte { b[len(b)-1] ^= 1; return b })
	e := must(Open(disk, "db", Options{Damaged: func(error) {}, Logger: slog.New(slog.DiscardHandler)}))
	defer e.Close()
	rebuildAfterAFailure := func(error) bool {
		check(t, e.RebuildPages())
		_, _ = e.readFrom(everything, nil) // which outlasts an opening that Pebble had begun meanwhile
		return true
	}
	if holes := must(unreadable(e, rebuildAfterAFailure)); len(holes) > 0 {
		t.Errorf("the holes are %v", holes)
	}
}
