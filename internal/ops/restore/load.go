package restore

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/backup"
)

// loadBytes is the size at which a load takes no more. It is one entry of a log, and its worker does nothing else meanwhile.
const loadBytes = 256 << 10

// Loader is Files for a process that can reach the bucket.
type Loader struct {
	*backup.Image
	// Backup is the ID of the image's outline.
	Backup uint64
	Send   Send
}

// Load returns once the ranges have committed a span.
func (l Loader) Load(ctx context.Context, span keys.Span) error {
	return l.Scan(ctx, span, func(c *backup.Chunk) error { return l.loadChunk(ctx, c) })
}

func (l Loader) loadChunk(ctx context.Context, c *backup.Chunk) error {
	if err := sendAll(ctx, l.Send, c.Versions, func(v []*seampb.Item) *seampb.Load { return &seampb.Load{Backup: l.Backup, Versions: v} }); err != nil {
		return err
	}
	slices.SortStableFunc(c.Records, func(a, b *seampb.RequestRecord) int { return bytes.Compare(a.Key, b.Key) })
	return sendAll(ctx, l.Send, c.Records, func(r []*seampb.RequestRecord) *seampb.Load { return &seampb.Load{Backup: l.Backup, Records: r} })
}

type entry interface {
	GetKey() []byte
	SizeVT() int
}

// sendAll takes entries in the order of their keys. Those beyond the end of the range that answers are sent again.
func sendAll[E entry](ctx context.Context, send Send, entries []E, load func([]E) *seampb.Load) error {
	for len(entries) > 0 {
		n := 0
		for size := 0; n < len(entries) && size < loadBytes; n++ {
			size += entries[n].SizeVT()
		}
		end, err := send.load(ctx, entries[0].GetKey(), load(entries[:n]))
		if err != nil {
			return err
		}
		entries = entries[sort.Search(n, func(i int) bool { return !keys.Before(entries[i].GetKey(), end) }):]
	}
	return nil
}

// load returns the end of a key's range, once that has its part of a load. Another run may have finished loading it.
func (send Send) load(ctx context.Context, key []byte, load *seampb.Load) (end []byte, _ error) {
	resp, refusal := send(ctx, &seampb.Request{Write: &seampb.Write{Key: key, Mutation: &seampb.Mutation{}, Load: load}})
	if refusal == nil {
		return resp.Resume, nil
	}
	s, err := send.ask(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Key: key})
	if err != nil || s.Phase() < seampb.Restoration_LOADED || s.Restoration.Backup != load.Backup {
		return nil, refusal
	}
	return s.End, nil
}
