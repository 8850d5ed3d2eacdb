package legacy

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A retry of an ID that was dropped can come with a new date, and nothing then tells it from a new one.
func TestRangeThatDroppedRequestIDsEarlyIsInDoubt(t *testing.T) {
	engine, err := mvcc.Open(vfs.NewMem(), "state", mvcc.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	for name, c := range map[string]struct {
		dropped, forgotten int64
		inDoubt            bool
	}{
		"none dropped":     {100, 50, false},
		"dropped lately":   {500, 499, true},
		"dropped long ago": {500, 500, false},
	} {
		data := &eval.State{Closed: 900, RequestThreshold: 100, DatedThreshold: c.dropped}
		_, err := Convert(engine.NewBatch(), nil, nil, data, Marked(0), &wire.Convert{Forgotten: c.forgotten})
		if err != nil || data.InDoubt() != c.inDoubt {
			t.Errorf("%s: the doubt is %d, and the error %v", name, data.Doubt, err)
		}
	}
}
