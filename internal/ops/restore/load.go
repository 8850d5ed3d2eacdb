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

// rangesAtOnce is how many ranges one part of a round is sent to at a time.
const rangesAtOnce = 16

// Loader is Files for a process that can reach the bucket.
type Loader struct {
	*backup.Image
	// Backup is the ID of the image's outline.
	Backup uint64
	Send   Send
	// Since and Through are the ends of a standby's round, or 0. Whole is as in Round.
	Since, Through int64
	Whole          bool
	// EndOf guesses the end of a key's range, so that a round's ranges are loaded side by side. It may be nil.
	EndOf func(key []byte) []byte
}

// Load returns once the ranges have committed a span. In a whole round it may fail with a Difference.
func (l Loader) Load(ctx context.Context, span keys.Span) error {
	if l.Whole {
		return l.loadWhole(ctx, span)
	}
	return l.Scan(ctx, span, func(c *backup.Chunk) error {
		if err := l.loadVersions(ctx, c.Versions); err != nil {
			return err
		}
		return l.loadRecords(ctx, c.Records)
	})
}

func (l Loader) loadVersions(ctx context.Context, versions []*seampb.Item) error {
	return sendAll(ctx, l, versions, func(v []*seampb.Item) *seampb.Load {
		return &seampb.Load{Backup: l.Backup, Through: l.Through, Versions: v}
	})
}

func (l Loader) loadRecords(ctx context.Context, records []*seampb.RequestRecord) error {
	slices.SortStableFunc(records, func(a, b *seampb.RequestRecord) int { return bytes.Compare(a.Key, b.Key) })
	return sendAll(ctx, l, records, func(r []*seampb.RequestRecord) *seampb.Load {
		return &seampb.Load{Backup: l.Backup, Through: l.Through, Records: r}
	})
}

type entry interface {
	GetKey() []byte
	SizeVT() int
}

// oneLoad returns how many of some entries go in one load.
func oneLoad[E entry](entries []E) (n int) {
	for size := 0; n < len(entries) && size < loadBytes; n++ {
		size += entries[n].SizeVT()
	}
	return n
}

func countBefore[E entry](entries []E, end []byte) int {
	return sort.Search(len(entries), func(i int) bool { return !keys.Before(entries[i].GetKey(), end) })
}

// sendAll takes entries in the order of their keys. Those beyond the end of the range that answers are sent again.
func sendAll[E entry](ctx context.Context, l Loader, entries []E, load func([]E) *seampb.Load) error {
	var groups [][]E
	width := 1
	for l.EndOf != nil && len(entries) > 0 {
		n := max(countBefore(entries, l.EndOf(entries[0].GetKey())), 1)
		groups, entries, width = append(groups, entries[:n]), entries[n:], rangesAtOnce
	}
	return inParallel(ctx, width, append(groups, entries), func(ctx context.Context, entries []E) error {
		for len(entries) > 0 {
			some := entries[:oneLoad(entries)]
			end, err := l.Send.load(ctx, some[0].GetKey(), load(some))
			if err != nil {
				return err
			}
			entries = entries[countBefore(some, end):]
		}
		return nil
	})
}

// load returns the end of a key's range, once that has its part of a load. Another run may have finished loading it.
func (send Send) load(ctx context.Context, key []byte, load *seampb.Load) (end []byte, _ error) {
	resp, refusal := send(ctx, &seampb.Request{Write: &seampb.Write{Key: key, Mutation: &seampb.Mutation{}, Load: load}})
	if refusal == nil || load.Through != 0 {
		return resp.GetResume(), refusal
	}
	s, err := send.ask(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Key: key})
	if err != nil || s.Phase() < seampb.Restoration_LOADED || s.Restoration.Backup != load.Backup {
		return nil, refusal
	}
	return s.End, nil
}
