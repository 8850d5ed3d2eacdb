//go:build knownbugs

package backup

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// metered is a place that counts the bytes that are read.
type metered struct {
	Bucket
	read *atomic.Int64
}

func (b metered) ReadAt(ctx context.Context, file string, p []byte, offset int64) error {
	b.read.Add(int64(len(p)))
	return b.Bucket.ReadAt(ctx, file, p, offset)
}

// A restore scans each span of the full backup by itself. Every round has changes all over the keyspace.
func TestRestoreInPartsReadsEachChangeAboutOnce(t *testing.T) {
	if knownbug.Shows(t, "restore-rereads-the-changes") {
		return
	}
	const rounds, each = 20, 100
	c, b := makeUpCluster(1, (1+rounds)*each), metered{InMemory(), new(atomic.Int64)}
	must(t, Claim(t.Context(), b, "old"))
	c.backUp(t, b, Name{0, each})
	for since := int64(each); since <= rounds*each; since += each {
		n := Name{since, since + each}
		copier := Copy{Name: n, Enough: func(*seampb.Changes) bool { return false }}
		copier.Read = func(context.Context, *seampb.Read) (*seampb.Changes, error) { return c.changes(keys.Span{}, n), nil }
		spans, err := copier.To(t.Context(), b, keys.Span{}, fmt.Sprint("round", since))
		must(t, err)
		must(t, WriteManifest(t.Context(), b, &Manifest{Cluster: "old", Since: n.Since, Timestamp: n.Timestamp, Spans: spans}))
	}
	image, err := Find(t.Context(), b, (1+rounds)*each)
	must(t, err)
	cost := func(span keys.Span) int64 {
		b.read.Store(0)
		must(t, image.Scan(t.Context(), span, func(*Chunk) error { return nil }))
		return b.read.Load()
	}
	parts, inParts := image.Outline().Spans, int64(0)
	for _, part := range parts {
		inParts += cost(part.Bounds())
	}
	if whole := cost(keys.Span{}); inParts > 2*whole {
		t.Errorf("%d parts read %d bytes, and all of it takes %d", len(parts), inParts, whole)
	}
}
