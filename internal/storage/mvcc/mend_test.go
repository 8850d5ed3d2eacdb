package mvcc

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Whichever page of whichever file is hit, but for the log, the engine opens with all its own records. A table was ingested too.
func TestEngineOpensWithAnyOneBadPageOutsideItsLog(t *testing.T) {
	t.Parallel()
	whole, want, vouched := history(t, true, flush)
	for _, name := range slices.DeleteFunc(must(whole.List("db")), func(name string) bool { return strings.Contains(strings.ToLower(name), "log") }) {
		size := int(must(whole.Stat("db/" + name)).Size())
		for page := 0; page < size; page += 4096 {
			if page >= 2*4096 && page < size-6*4096 { // these hold only data
				continue
			}
			for how, harm := range map[string]func([]byte){
				"a flipped bit": func(b []byte) { b[len(b)/3] ^= 1 },
				"zeros":         func(b []byte) { clear(b) },
			} {
				disk := whole.CrashClone(vfs.CrashCloneCfg{})
				rewrite(t, disk, "db/"+name, func(b []byte) []byte { harm(b[page:min(page+4096, size)]); return b })
				e, err := Open(disk, "db", Options{Vouched: vouched, Damaged: func(error) {}})
				if err != nil {
					t.Errorf("%s has %s at %d of %d: %v", name, how, page, size, err)
					continue
				}
				equal(t, metadata(t, e, "n"), want)
				_ = e.Close() // a compaction may have met the page
			}
		}
	}
}

func manifestsOf(disk vfs.FS) (own, second string) {
	names := slices.DeleteFunc(must(disk.List("db")), func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
	return "db/" + slices.Max(names), "db/" + slices.Min(names)
}

func TestCopyOfAManifestIsUsedOnlyIfItIsAhead(t *testing.T) {
	t.Parallel()
	whole, want, vouched := history(t, true, flush)
	own, second := manifestsOf(whole)
	size := len(must(io.ReadAll(must(whole.Open(own)))))
	for _, path := range []string{own, second} {
		for end := -size / 10; end < size; end += size / 10 {
			disk := whole.CrashClone(vfs.CrashCloneCfg{})
			if end < 0 {
				check(t, disk.Remove(path))
			} else {
				rewrite(t, disk, path, func(b []byte) []byte { return b[:end] })
			}
			var told atomic.Bool
			e, err := Open(disk, "db", Options{Vouched: vouched, Damaged: func(error) { told.Store(true) }})
			check(t, err)
			equal(t, fmt.Sprint(path, end, told.Load(), metadata(t, e, "n")), fmt.Sprint(path, end, path == own, want))
			check(t, e.Close())
		}
	}
}

func TestManifestAndCopyThatBothEndEarlyHideNoLoss(t *testing.T) {
	t.Parallel()
	whole, want, vouched := history(t, true, flush)
	own, second := manifestsOf(whole)
	rewrite(t, whole, own, func(b []byte) []byte { return b[:10] })
	for tenths := range 10 {
		disk := whole.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
		rewrite(t, disk, second, func(b []byte) []byte { return b[:len(b)*tenths/10] })
		if got, ok := recovered(t, disk, second, vouched); ok && got != want {
			t.Errorf("with %d tenths of the copy, it holds %s", tenths, got)
		}
	}
}

// Each is tried alone and beside every other damage, which must then hide no loss.
func TestKeyAndMarkersThatAreLostAreWorkedOut(t *testing.T) {
	t.Parallel()
	whole, want, vouched := history(t, true, flush)
	opensWithout := func(disk vfs.FS, how string, prefixes ...string) bool {
		for _, name := range must(disk.List("db")) {
			if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
				check(t, disk.Remove("db/"+name))
			}
		}
		var told atomic.Bool
		e, err := Open(disk, "db", Options{Vouched: vouched, Damaged: func(error) { told.Store(true) }})
		if err == nil {
			equal(t, fmt.Sprint(how, told.Load(), metadata(t, e, "n")), fmt.Sprint(how, true, want))
			_ = e.Close() // a compaction may have met a bad page
		}
		return err == nil
	}
	for _, lost := range []string{"KEY", "marker.manifest", "marker.format"} {
		disk := whole.CrashClone(vfs.CrashCloneCfg{})
		equal(t, fmt.Sprint(lost, opensWithout(disk, lost, lost)), fmt.Sprint(lost, true))
		got, _ := recovered(t, disk, lost, vouched) // it is whole again
		equal(t, got, want)
	}
	eachDamage(t, whole, func(disk vfs.FS, how string) { opensWithout(disk, how, "KEY", "marker") })
}
