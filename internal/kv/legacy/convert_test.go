package legacy

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

var OldState = oldState

// Marked returns the state of a first range.
func Marked(forfeited int64) rangestate.State {
	mark := wire.Encode(&oldpb.Remains{Format: Format, Forfeited: forfeited})
	return rangestate.State{RangeState: &wire.RangeState{Range: &seampb.Descriptor{Id: 1}, Legacy: mark}}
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
		entry := &wire.Convert{Forgotten: c.forgotten, Rebuilt: lastRebuild(c.lineage, c.gaps)}
		state, err := Convert(nil, nil, nil, data, Marked(lastForfeit(c.lineage)), entry)
		if err != nil {
			t.Fatal(err)
		}
		if data.Doubt != c.doubt || state.Legacy != nil {
			t.Errorf("%s: the doubt is %d, want %d, and the mark %q", name, data.Doubt, c.doubt, state.Legacy)
		}
	}
}

// Convert reads no range whose DatedSince is 0.
func TestCollectionDoesNotHideADatedRecordThatCameMeanwhile(t *testing.T) {
	engine, err := mvcc.Open(vfs.NewMem(), "state", mvcc.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	write := &oldpb.Write{Key: []byte("k"), Mutation: &oldpb.Mutation{Kind: oldpb.Mutation_PUT}, RequestId: []byte("id"), Dated: true, Born: 5}
	before := eval.State{Closed: 1}
	data := before
	_, err = Apply(engine.NewBatch(), &data, Marked(0), wire.Encode(&oldpb.Writes{Proposed: 9, Writes: []*oldpb.Write{write}}))
	if data.Recount(mvcc.Tally{}, &before); err != nil || data.DatedSince == 0 {
		t.Errorf("DatedSince is %d, and the error %v", data.DatedSince, err)
	}
}
