package backup

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

// A cluster of many small ranges puts thousands of them in a file.
func TestVerifyReadsAFileOfManySpansOnce(t *testing.T) {
	b := metered{InMemory(), new(atomic.Int64)}
	spans, err := WriteFile(t.Context(), b, "data", func(w *Writer) (err error) {
		for i := 0; i < 500 && err == nil; i++ {
			key := fmt.Append(nil, 1000+i)
			w.Begin(&Span{Start: key, End: fmt.Append(nil, 1001+i), Timestamp: 1})
			err = w.Put(&seampb.Item{Key: key, Modified: 1, Created: 1, Version: 1})
		}
		return err
	})
	must(t, err)
	must(t, Verify(t.Context(), b, spans...))
	if size, _ := b.Size(t.Context(), "data"); b.read.Load() != size {
		t.Errorf("it read %d bytes of %d", b.read.Load(), size)
	}
}

func TestStandbyListsNoMoreForAManifestWhenItIsFurtherBehind(t *testing.T) {
	for _, behind := range []int64{1000, 10_000} {
		b, listed := InMemory(), 0
		for since := int64(1); since <= behind; since++ {
			must(t, WriteManifest(t.Context(), b, &Manifest{Cluster: "old", Since: since, Timestamp: since + 1, Spans: []*Span{{Since: since, Timestamp: since + 1}}}))
		}
		for since := int64(1); since <= behind; {
			tail, err := ReadTail(t.Context(), b, since)
			must(t, err)
			round, err := tail.Changes(t.Context(), 0)
			must(t, err)
			listed, since = listed+len(tail.names), round.at
		}
		if listed > 5*int(behind) {
			t.Errorf("it listed %d names for %d manifests", listed, behind)
		}
	}
}
