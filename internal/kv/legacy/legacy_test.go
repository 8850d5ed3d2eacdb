package legacy

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
	"github.com/seamkv/seam/internal/kv/rangestate"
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

type replica struct {
	state rangestate.State
	data  eval.State
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func stateOf(start, end string, mark []byte) rangestate.State {
	return rangestate.State{RangeState: &wire.RangeState{Range: &seampb.Descriptor{Start: []byte(start), End: []byte(end)}, Legacy: mark}}
}

// The histories are arbitrary writes and steps of transactions, half of them across recoveries.
func TestOldEntriesKeepTheirResults(t *testing.T) {
	f := must(os.Open("testdata/histories.json.gz"))
	defer f.Close()
	var histories [][]step
	if err := json.NewDecoder(must(gzip.NewReader(f))).Decode(&histories); err != nil || len(histories) == 0 {
		t.Fatal("no histories: ", err)
	}
	for h, steps := range histories {
		engine := must(mvcc.Open(vfs.NewMem(), "state", mvcc.Options{}))
		ranges := []*replica{{stateOf("", "", wire.Encode(&oldpb.Remains{Format: Format})), eval.State{Closed: 1000}}}
		for i, s := range steps {
			if s.Reshape {
				ranges = reshape(ranges)
			}
			var got string
			for _, r := range ranges {
				if r.take(engine.NewBatch(), s); s.State != "" {
					got += r.describe(engine)
				}
			}
			if got != s.State {
				t.Errorf("history %d, step %d:\n%swant\n%s", h, i, got, s.State)
				break
			}
		}
		engine.Close()
	}
}

func (r *replica) take(b *mvcc.Batch, s step) {
	if d := &r.data; s.Threshold != 0 {
		d.GCThreshold = max(d.GCThreshold, s.Threshold)
		d.RequestThreshold, d.DatedThreshold, d.Closed = d.GCThreshold, d.GCThreshold, max(d.Closed, d.GCThreshold)
	} else if s.Writes != nil {
		r.state = must(Apply(b, d, r.state, s.Writes))
		must(0, b.Commit())
	}
}

func reshape(ranges []*replica) []*replica {
	left := ranges[0]
	if len(ranges) == 2 {
		right := ranges[1]
		left.state = must(Join(stateOf("", "", nil), left.state, right.state, &left.data, &right.data))
		left.data.Join(&right.data)
		return ranges[:1]
	}
	right, held := &replica{state: stateOf("b", "", left.state.Legacy)}, left.data.Holds
	left.state = stateOf("", "b", left.state.Legacy)
	right.data = left.data.Divide(left.state.Range.Span(), right.state.Range.Span(), 0)
	left.state, right.state = must(Divide(left.state, &left.data, held)), must(Divide(right.state, &right.data, held))
	return []*replica{left, right}
}

func (r *replica) describe(engine *mvcc.Engine) string {
	d := &r.data
	view := must(engine.Pin(r.state.Range.Span(), d.Tombstones))
	defer view.Close()
	old, _, err := oldState(d, r.state)
	must(0, err)
	return fmt.Sprintln(must(view.Digest(d.Thresholds())), d.Holds.Digest(), d.Closed, d.GCThreshold, d.RecordsUntil, old.Lost, old.Proofs, old.Traces)
}

func TestRangeThatLostNothingSharesTheDoubt(t *testing.T) {
	const closed, rebuild, forfeit = 900, 7, forfeitBit | 600
	elsewhere := []*oldpb.Gap{{Generation: oldpb.Era(1) + 5, Until: 500}}
	for name, c := range map[string]struct {
		lineage          []uint64
		gaps             []*oldpb.Gap
		forgotten, doubt int64
	}{
		"no recovery":                   {nil, nil, 100, 0},
		"a rebuild on this store":       {[]uint64{rebuild}, elsewhere, 100, 500},
		"a rebuild long ago":            {[]uint64{rebuild}, elsewhere, 500, 0},
		"a rebuild on other stores":     {[]uint64{rebuild}, nil, 500, closed},
		"a second one, on other stores": {[]uint64{rebuild, rebuild}, elsewhere, 500, closed},
		"a forfeit":                     {[]uint64{forfeit}, nil, 100, 600},
	} {
		data := &eval.State{Closed: closed}
		state := stateOf("", "", wire.Encode(&oldpb.Remains{Format: Format, Forfeited: lastForfeit(c.lineage)}))
		state = must(Convert(nil, nil, nil, data, state, &wire.Convert{Forgotten: c.forgotten, Rebuilt: lastRebuild(c.lineage, c.gaps)}))
		if data.Doubt != c.doubt || state.Legacy != nil {
			t.Errorf("%s: the doubt is %d, want %d, and the mark %q", name, data.Doubt, c.doubt, state.Legacy)
		}
	}
}
