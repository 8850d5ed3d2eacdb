package backup

import (
	"bytes"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/steps"
)

const (
	// readsAtOnce hides the latency of a bucket that is far away.
	readsAtOnce = 8
	// An outline's span is cut once so much has changed in it.
	outlineSpanBytes = 32 << 20
)

// Image is a cluster's data at one time, as a full backup and the changes after it hold it. It is safe for concurrent use.
type Image struct {
	bucket  Bucket
	at      int64
	base    *Manifest
	changes []*Manifest
	// partials is how many of the last changes have holes.
	partials int
	// deletedFrom is set by FindDeleted.
	deletedFrom int64
	// mergeBytes bounds the changes that a Scan holds.
	mergeBytes int
	// since is set if it has only the changes after that time, deletions among them. Its base then has no data.
	since int64
	// spare is nil unless the place can restore the same time without base.
	spare *spare
	// sorter is set by WillScan.
	sorter *sorter
}

// Outline returns what a restore needs to know besides the data. If the image has changes, its spans name no files.
func (im *Image) Outline() *Manifest {
	if im.at == 0 {
		return im.base
	}
	outline := &Manifest{Cluster: im.base.Cluster, Timestamp: im.at, Spans: im.base.Spans, RequestKeep: im.requestKeep(), Lead: im.chain()[len(im.changes)].Lead}
	if outline.System, _, _ = im.System(); len(im.changes) == 0 {
		return outline
	}
	// These two thresholds are old enough for any range, or merges would be wrong. The others are not, and may have been lowered.
	var recall Span
	for _, m := range im.chain() {
		for _, s := range m.Spans {
			if recall.CallThreshold = max(recall.CallThreshold, s.CallThreshold); m.Timestamp <= im.at {
				recall.RequestThreshold = max(recall.RequestThreshold, s.RequestThreshold)
			} else { // what expired later counts if it is there. A date shows that it may not be.
				recall.DatedThreshold = max(recall.DatedThreshold, s.RequestThreshold)
			}
		}
	}
	outline.Spans = im.cut()
	for _, s := range outline.Spans {
		s.Timestamp, s.RequestThreshold, s.CallThreshold, s.DatedThreshold = im.at, recall.RequestThreshold, recall.CallThreshold, recall.DatedThreshold
		for _, m := range im.around() {
			for _, other := range m.overlapping(s.Bounds()) {
				s.takeDoubts(other)
			}
		}
	}
	return outline
}

// requestKeep is how long request IDs were owed at the image's time, or 0 if that is not known.
func (im *Image) requestKeep() (longest int64) {
	for _, m := range im.around() {
		if m.RequestKeep == 0 {
			return 0
		}
		longest = max(longest, m.RequestKeep)
	}
	return longest
}

// Base returns the time of its full backup.
func (im *Image) Base() int64 { return im.base.Timestamp }

func (im *Image) chain() []*Manifest { return append([]*Manifest{im.base}, im.changes...) }

// around returns the manifest that ends at the image's time, or else those on either side. Their doubts all count, as a later one may have been cleared.
func (im *Image) around() []*Manifest {
	chain := im.chain()
	if last := len(chain) - 1; chain[last].Timestamp > im.at && last > 0 {
		return chain[last-1:]
	}
	return chain[len(chain)-1:]
}

// refusedLater reports whether a record is of a write that was declined with an error after the image's time.
// Before cluster version 3 that left no timestamp, and the record's stamp comes close. A salvage has no time.
func (im *Image) refusedLater(r *seampb.RequestRecord) bool {
	return r.Committed == 0 && im.at != 0 && r.Timestamp > im.at && !steps.IsUnknown(r.Data)
}

// cut returns the full backup's spans, divided where doubt now begins or ends, and where much has been written since.
func (im *Image) cut() (spans []*Span) {
	type mark struct {
		key   []byte
		bytes int64
		cuts  bool
	}
	var marks []mark
	for _, s := range im.base.Spans {
		marks = append(marks, mark{s.Start, s.PlainBytes(), true})
	}
	for _, m := range im.around() {
		for i, s := range m.Spans[1:] {
			if !s.doubtsAs(m.Spans[i]) {
				marks = append(marks, mark{s.Start, 0, true})
			}
		}
	}
	for _, p := range pieces(im.changes, keys.Span{}) {
		marks = append(marks, mark{p.extent().First, int64(p.extent().PlainLength), false})
	}
	slices.SortStableFunc(marks, func(a, b mark) int { return bytes.Compare(a.key, b.key) })
	open, changed, enough := &Span{}, int64(0), int64(outlineSpanBytes)
	if im.since != 0 {
		enough = min(enough, int64(len(im.changes))*roundSpanBytes)
	}
	for _, m := range marks {
		if (m.cuts || changed >= enough) && !bytes.Equal(m.key, open.Start) {
			open.End, spans = m.key, append(spans, open)
			open, changed = &Span{Start: m.key}, 0
		}
		if open.Bytes += m.bytes; !m.cuts {
			changed += m.bytes
		}
	}
	return append(spans, open)
}

func (m *Manifest) overlapping(span keys.Span) []*Span {
	first := sort.Search(len(m.Spans), func(i int) bool { return keys.Before(span.Start, m.Spans[i].End) })
	rest := m.Spans[first:]
	return rest[:sort.Search(len(rest), func(i int) bool { return !keys.Before(rest[i].Start, span.End) })]
}

// A piece is one chunk of a span.
type piece struct {
	*Span
	index int
}

func (p piece) extent() *Extent { return p.Chunks[p.index] }

func (p piece) overlaps(span keys.Span) bool {
	return source{first: p.extent().First, last: p.extent().Last}.overlaps(span)
}

// pieces returns the chunks that may have some of a span's keys.
func pieces(manifests []*Manifest, span keys.Span) (found []piece) {
	for _, m := range manifests {
		for _, s := range m.overlapping(span) {
			for i := range s.Chunks {
				if p := (piece{s, i}); p.overlaps(span) {
					found = append(found, p)
				}
			}
		}
	}
	return found
}

// inGroups calls get for a few items at once, and take for each result in turn.
func inGroups[T, R any](items []T, get func(T) (R, error), take func(R) error) error {
	for group := range slices.Chunk(items, readsAtOnce) {
		results, errs := make([]R, len(group)), make([]error, len(group))
		var g errgroup.Group
		for i, item := range group {
			g.Go(func() error {
				results[i], errs[i] = get(item)
				return nil
			})
		}
		_ = g.Wait() // the first error in order is wanted, and not the quickest
		for i, result := range results {
			if errs[i] == nil {
				errs[i] = take(result)
			}
			if errs[i] != nil {
				return errs[i]
			}
		}
	}
	return nil
}
