package sim

import (
	"fmt"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// sizes holds what stores say of their ranges' sizes to what they really store and send.
type sizes struct {
	// left is how much more each snapshot may carry, by its sender and its ID.
	left map[[2]uint64]int64
	// largest is the largest snapshot that each store was offered.
	largest map[uint64]int64
	// asked is the least size with which one range has asked another to merge.
	asked map[[2]uint64]mergeSize
}

// mergeSize is all that a range stores, and the part that does not go with its history.
type mergeSize struct{ stored, lasting int64 }

func newSizes() sizes {
	return sizes{map[[2]uint64]int64{}, map[uint64]int64{}, map[[2]uint64]mergeSize{}}
}

// sent is shown each batch as its store sends it.
func (z *sizes) sent(b *wire.Batch, engine *mvcc.Engine, s *settings.Settings) error {
	for _, m := range b.Messages {
		if c := m.Control; c != nil && c.Origin == b.From {
			if err := z.checkTalks(c, m.Range, engine, s); err != nil {
				return err
			}
		}
	}
	switch t, id := b.Transfer, [2]uint64{b.From, b.Transfer.GetId()}; {
	case t == nil:
	case t.Kind == wire.Transfer_OFFER:
		z.left[id], z.largest[b.To] = t.Bytes, max(z.largest[b.To], t.Bytes)
	case t.Kind == wire.Transfer_CHUNK:
		if z.left[id] -= mvcc.ChunkPayload(t.Chunk) + int64(len(t.Header.GetAttachment())); z.left[id] < 0 {
			return fmt.Errorf("snapshot %d carries %d bytes more than it was offered with", t.Id, -z.left[id])
		}
	}
	return nil
}

func (z *sizes) checkTalks(c *wire.Control, to uint64, engine *mvcc.Engine, s *settings.Settings) error {
	terms := c.MergeQuestion
	if c.MergeAnswer != nil && c.MergeAnswer.Refusal == "" {
		terms = c.MergeAnswer
	}
	if terms == nil {
		return nil
	}
	desc := terms.Route.Range
	if stored, err := Stored(engine, desc.Span()); err == nil && stored > terms.StoredBytes {
		return fmt.Errorf("%s stores %d bytes, and would merge as if it had %d", Describe(desc), stored, terms.StoredBytes)
	}
	size := mergeSize{terms.StoredBytes, terms.LiveBytes + terms.RecordBytes}
	if terms == c.MergeQuestion {
		pair := [2]uint64{desc.Id, to}
		if least, ok := z.asked[pair]; ok {
			size = mergeSize{min(size.stored, least.stored), min(size.lasting, least.lasting)}
		}
		z.asked[pair] = size
		return nil
	}
	other := z.asked[[2]uint64{to, desc.Id}]
	if merged := other.lasting + size.lasting; !terms.ByHand && merged > 2*s.RangeMaxBytes {
		return fmt.Errorf("%s agrees to a merge into %d bytes of live data and request records", Describe(desc), merged)
	}
	limit := placement.MaxStored(s)
	if terms.ByHand {
		limit = s.SnapshotBudget
	}
	if merged := other.stored + size.stored; merged > limit {
		return fmt.Errorf("%s agrees to a merge into %d bytes, and the limit is %d", Describe(desc), merged, limit)
	}
	return nil
}

// checkStaged allows a store more than its budget only for one snapshot alone.
func (z *sizes) checkStaged(store uint64, staged, budget int64) error {
	if staged > max(budget, z.largest[store]) {
		return fmt.Errorf("%d bytes are staged, with a budget of %d (R13)", staged, budget)
	}
	return nil
}

// Stored is how much a snapshot of a span would carry, besides its tombstones.
func Stored(engine *mvcc.Engine, span keys.Span) (bytes int64, err error) {
	v, err := engine.Pin(span, mvcc.Tombstones{})
	if err != nil {
		return 0, err
	}
	defer v.Close()
	for done := false; !done && err == nil; {
		var chunk []byte
		chunk, done, err = v.Export(1 << 20)
		bytes += mvcc.ChunkPayload(chunk)
	}
	return bytes, err
}
