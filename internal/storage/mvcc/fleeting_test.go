package mvcc

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func fleetingState(t *testing.T, e *Engine) (at int, names []string) {
	check(t, e.ScanMeta([]byte{Fleeting}, func(key, _ []byte) error {
		names = append(names, string(key))
		return nil
	}))
	check(t, e.ScanMeta([]byte{Progress}, func(_, value []byte) (err error) {
		at, err = strconv.Atoi(string(value))
		return err
	}))
	return at, names
}

// Nothing reads the engine meanwhile, since that would store the changes. Their number rises and falls, past mostFleeting.
func TestCrashLeavesTheFleetingKeysOfTheRecordThatItKeeps(t *testing.T) {
	rnd, fs := rand.New(rand.NewPCG(1, 7)), vfs.NewCrashableMem()
	e := must(Open(fs, "db", Options{MemTableBytes: 256 << 10, Go: func(work func()) { work() }}))
	defer e.Close()
	b, track, live, states, serial := e.NewBatch(), NewTrack([]byte{Progress}), map[string]bool{}, map[int][]string{}, 0
	for at := 1; at <= 4000; at++ {
		for _, name := range slices.Sorted(maps.Keys(live)) {
			if rnd.IntN(1+at/500%2*100) == 0 {
				b.SetFleeting([]byte(name), nil)
				delete(live, name)
			}
		}
		for range rnd.IntN(4) {
			serial++
			name := fmt.Sprintf("%c%06d", Fleeting, serial)
			b.SetFleeting([]byte(name), make([]byte, 1+rnd.IntN(200)))
			live[name] = true
		}
		check(t, b.Put(numbered("k", at), Version{Timestamp: 1, Created: 1, Count: 1, Value: make([]byte, 400)}))
		b.SetProgress(track, strconv.AppendInt(nil, int64(at), 10), uint64(at))
		if states[at] = slices.Sorted(maps.Keys(live)); rnd.IntN(3) == 0 {
			continue
		}
		if check(t, b.Commit()); rnd.IntN(40) == 0 {
			check(t, e.SyncUndeferred())
			after := must(Open(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rnd.IntN(101), RNG: rnd}), "db", Options{}))
			if kept, names := fleetingState(t, after); kept < int(track.Kept()) || !slices.Equal(names, states[kept]) {
				t.Fatalf("at %d, with %d kept, there are %q and not %q", kept, track.Kept(), names, states[kept])
			}
			check(t, after.Close())
		}
	}
	check(t, b.Commit())
	at, names := fleetingState(t, e)
	equal(t, at == 4000 && slices.Equal(names, states[at]) && e.flusher.count.Load() > 2, true)
}

func TestFleetingKeyThatIsSoonDeletedTakesNoRoom(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	b, track, value := e.NewBatch(), NewTrack([]byte{Progress}), make([]byte, 100)
	for at := range 1000 {
		if b.SetFleeting(numbered(string(Fleeting), at), value); at > 0 {
			b.SetFleeting(numbered(string(Fleeting), at-1), nil)
		}
		b.SetProgress(track, []byte("1"), 1)
		check(t, b.Commit())
	}
	equal(t, e.behind.bytesWritten(), 0)
	_, names := fleetingState(t, e)
	equal(t, fmt.Sprint(names), fmt.Sprint([]string{string(numbered(string(Fleeting), 999))}))
}
