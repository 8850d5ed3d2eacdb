package legacy_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/kv/legacy"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A step is an entry for every range, or else a split at "b" or its undoing.
type step struct {
	Writes    []byte
	Threshold int64
	Reshape   bool
	// State, if set, is what the original code then had.
	State string
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// The histories are arbitrary writes and steps of transactions, half of them across recoveries.
// The replicas are loaded anew for each step, as after a crash.
func TestOldEntriesKeepTheirResults(t *testing.T) {
	f := must(os.Open("testdata/histories.json.gz"))
	defer f.Close()
	var histories [][]step
	if err := json.NewDecoder(must(gzip.NewReader(f))).Decode(&histories); err != nil || len(histories) == 0 {
		t.Fatal("no histories: ", err)
	}
	for h, steps := range histories {
		engine := must(mvcc.Open(vfs.NewMem(), "state", mvcc.Options{}))
		b, first := engine.NewBatch(), apply.New(1)
		first.Data.Closed = 1000
		first.Install(legacy.Marked(0), first.Data)
		first.SaveAll(b, new(apply.Scratch), rangestate.Origin)
		must(0, b.Commit())
		for i, s := range steps {
			s.take(b, load(engine))
			if must(0, b.Commit()); s.State != "" && describe(engine) != s.State {
				t.Fatalf("history %d, step %d:\n%swant\n%s", h, i, describe(engine), s.State)
			}
		}
		engine.Close()
	}
}

func load(engine *mvcc.Engine) (ranges []*apply.Machine) {
	for _, state := range must(apply.LoadStates(engine)) {
		m := apply.New(state.Range.Id)
		must(m.Load(engine, state, 0))
		ranges = append(ranges, &m)
	}
	return ranges
}

func (s step) take(b *mvcc.Batch, ranges []*apply.Machine) {
	scratch, left, at := new(apply.Scratch), ranges[0], rangestate.Origin
	switch {
	case !s.Reshape:
		entry := &apply.Entry{Encoded: s.Writes}
		if s.Threshold != 0 {
			entry.Change = &wire.Change{Thresholds: &wire.Thresholds{History: s.Threshold}}
		}
		for _, m := range ranges {
			if entry.Change != nil {
				entry.Change.Thresholds.Requests = max(m.Data.GCThreshold, s.Threshold)
			}
			must(m.Apply(b, scratch, entry))
			m.Save(b, scratch, at)
		}
		return
	case len(ranges) == 1:
		split := &wire.Change{Generation: left.Desc().Generation, Split: &wire.Split{Key: []byte("b"), Right: 2}}
		state, data, err := left.Split(left.State.Apply(split, at), 0)
		right := must(apply.New(2), err)
		right.Install(state, data)
		right.SaveAll(b, scratch, at)
	default:
		merged := left.State.CloneVT()
		merged.Range.End, merged.Splits = nil, nil
		must(0, left.Merge(rangestate.State{RangeState: merged}, ranges[1]))
		ranges[1].Erase(b, scratch, &wire.ReplicaTombstone{Replica: 1})
	}
	left.SaveAll(b, scratch, at)
}

func describe(engine *mvcc.Engine) (text string) {
	for _, m := range load(engine) {
		d := &m.Data
		old, _, err := legacy.OldState(d, m.State)
		view := must(engine.Pin(must(m.Span(), err), d.Tombstones))
		text += fmt.Sprintln(must(view.Digest(d.Thresholds())), d.Locks.Digest(), d.Closed, d.GCThreshold, d.RecordsUntil, old.Lost, old.Proofs, old.Traces)
		view.Close()
	}
	return text
}
