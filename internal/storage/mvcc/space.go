package mvcc

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/enginefs"
)

// Freeing space must not need more than there is. A compaction keeps its inputs until it
// ends, and so does every reader that began before that. So:
//
//   - Reclaim compacts a piece at a time, each a small part of the free space.
//   - While room is tight, the engine lets go of replaced tables at once, and compactions wait
//     for those that others still read.
//   - A compaction that is refused for want of room is cut in two, until it fits. Pebble
//     would try it again for ever, ahead of any that Reclaim asks for.
//   - Some room is held back for when no cut is enough (ballast.go).

// These are multiples of Options.KeepFree, of which a disk that counts as full has under three.
const (
	tightBelow   = 8
	pressedBelow = 4
)

// A piece is at most one part in piecesPerRoom of the room, and pieceMemTables memtables.
const piecesPerRoom, pieceMemTables = 8, 8

var errTablesHeld = errors.New("mvcc: replaced tables are still being read")

// space manages the engine's part of the disk: what compactions may take, the ballast, and the room that deletions free (reclaim.go).
type space struct {
	e    *Engine
	opts *Options
	disk vfs.FS
	dir  string

	// removed has the old versions that were collected, and deleted has the data that users deleted.
	removed, deleted removals
	// bloatedFor counts the calls of Reclaim in a row that found much of the tables deleted.
	bloatedFor atomic.Int64
	// recalled is set once the removals of earlier runs have been added.
	recalled atomic.Bool
	// openedAt is Pebble's sequence number at which this run began.
	openedAt uint64

	reclaiming atomic.Int32
	// refused is the span of the last compaction that found no room.
	refused     atomic.Pointer[removal]
	everRefused atomic.Bool
	// tables is the size of them all and of the value files, as weighTables last found it.
	tables  atomic.Int64
	ballast ballast
}

func (s *space) tidy() {
	if s.tendBallast(); s.reclaiming.Load() > 0 { // Reclaim may be waiting behind a compaction that is refused
		s.spendBallast()
	}
	s.cutRefused()
}

func (s *space) weighTables() (all, level0 int64) {
	levels := &s.e.db.DebugCurrentVersion().Levels
	for _, level := range levels {
		all += int64(level.AggregateSize())
	}
	all += s.e.values.Bytes()
	s.tables.Store(all)
	return all, int64(levels[0].AggregateSize())
}

// leastLogsShare is room for the next files of a log that takes only deletes.
const leastLogsShare = 8 << 20

// logsShare is Options.KeepFree for a large store. A small one leaves less, so that a ballast of about its own size can cover it.
func (s *space) logsShare() int64 {
	tables := s.tables.Load()
	if tables == 0 || tables >= s.opts.BallastFrom { // it may not have been weighed yet
		return s.opts.KeepFree
	}
	return min(s.opts.KeepFree, max(leastLogsShare, int64(float64(s.opts.KeepFree)*float64(tables)/float64(s.opts.BallastFrom))))
}

// keepFree is less while Reclaim works, or a disk that deletes have filled further could never
// be emptied; and while level 0 is so deep that deletes are refused. The memtables must still fit.
func (s *space) keepFree() int64 {
	if s.reclaiming.Load() > 0 || s.e.lastSublevels.Load() >= stallSublevels/2 {
		return min(s.opts.KeepFree, s.logsShare()/3+s.e.Unflushed())
	}
	return min(s.opts.KeepFree, s.logsShare()+s.e.Unflushed())
}

func (s *space) lacks(multiple int64) bool {
	return s.opts.KeepFree > 0 && !enginefs.HasRoom(s.disk, s.dir, multiple*s.opts.KeepFree)
}

// admitCompaction returns errTablesHeld if the disk would fill with tables that only wait to
// be deleted. But level 0 must be compacted in time whoever reads, or writes would stall.
func (s *space) admitCompaction() error {
	if !s.lacks(tightBelow) {
		return nil
	}
	db := s.e.janitor.release()
	if db == nil { // it is opening or closing
		return nil
	}
	s.e.tables.Refresh(db)
	if s.lacks(pressedBelow) && s.e.sublevels() < behindSublevels && db.Metrics().Table.ZombieSize > uint64(s.opts.MemTableBytes) {
		return errTablesHeld
	}
	return nil
}

// compactInPieces returns what is left of the removal if it fails, or must wait.
func (s *space) compactInPieces(ctx context.Context, r removal) (removal, error) {
	s.reclaiming.Add(1)
	defer s.reclaiming.Add(-1)
	levels, err := s.e.db.SSTables(pebble.WithKeyRangeFilter(r.lower, r.upper))
	if err != nil {
		return r, err
	}
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	for {
		budget, last := s.pieceBytes(), r.upper
		for ; len(tables) > 0 && bytes.Equal(last, r.upper); tables = tables[1:] {
			end := tables[0].Largest.UserKey
			if budget -= int64(tables[0].Size); budget <= 0 && bytes.Compare(r.lower, end) < 0 && bytes.Compare(end, r.upper) < 0 {
				last = end
			}
		}
		if err := s.compactPiece(ctx, r.lower, last); err != nil {
			return r, err
		}
		if r.lower = append(bytes.Clone(last), 0); bytes.Compare(r.lower, r.upper) >= 0 {
			return r, nil
		}
	}
}

func (s *space) pieceBytes() int64 {
	return min(pieceMemTables*s.opts.MemTableBytes, s.room()/piecesPerRoom)
}

// room is how much Reclaim may take.
func (s *space) room() int64 {
	if usage, err := s.disk.GetDiskUsage(s.dir); err == nil {
		return int64(usage.AvailBytes) - s.keepFree()
	}
	return math.MaxInt64
}

// compactPiece includes the last key.
func (s *space) compactPiece(ctx context.Context, first, last []byte) error {
	for {
		err := s.e.db.Compact(ctx, first, last, false)
		if !errors.Is(err, syscall.ENOSPC) || !s.cutRefused() {
			return err
		}
		s.e.fs.Backoff.End(false)
	}
}

// compactShunned compacts a backlog that Pebble leaves alone. That keeps away from the tables of a refused
// compaction for half a minute, and then looks again only at the next flush, which may be waiting for it.
func (s *space) compactShunned(ctx context.Context) error {
	depth, key := s.e.deepest()
	if !s.everRefused.Load() || depth < behindSublevels || s.e.db.Metrics().Compact.NumInProgress > 0 {
		return nil
	}
	s.reclaiming.Add(1)
	defer s.reclaiming.Add(-1)
	if err := s.compactPiece(ctx, key, append(bytes.Clone(key), 0)); !errors.Is(err, errTablesHeld) {
		return err
	}
	return nil
}

func (s *space) noteRefused(info pebble.CompactionInfo) {
	var span removal
	for _, level := range info.Input {
		for _, t := range level.Tables {
			if span.lower == nil || bytes.Compare(t.Smallest.UserKey, span.lower) < 0 {
				span.lower = t.Smallest.UserKey
			}
			if bytes.Compare(t.Largest.UserKey, span.upper) > 0 {
				span.upper = t.Largest.UserKey
			}
		}
	}
	s.refused.Store(&span)
	s.everRefused.Store(true)
	s.ballast.needed.Store(true)
}

// cutRefused divides the tables of the last compaction that found no room, and reports whether it could.
//
// It excises a span in which no key can be. Pebble then treats each table around that as two,
// and writes no table. The cut is where a table of the lowest level begins, since
// a file that is cut keeps its room until both halves are gone.
func (s *space) cutRefused() bool {
	span := s.refused.Swap(nil)
	if span == nil || s.e.err() != nil || !s.hasRoomToCompact() {
		return false
	}
	levels, err := s.e.db.SSTables()
	if err != nil {
		return false
	}
	all := slices.Concat(levels...)
	for _, level := range slices.Backward(levels) {
		var gaps []pebble.KeyRange
		for _, t := range level {
			if gap, ok := gapBefore(t.Smallest.UserKey); ok && straddles(span.lower, span.upper, gap) {
				gaps = append(gaps, gap)
			}
		}
		// Any that cuts no table was tried before.
		gaps = slices.DeleteFunc(gaps, func(gap pebble.KeyRange) bool {
			return !slices.ContainsFunc(all, func(t pebble.SSTableInfo) bool { return straddles(t.Smallest.UserKey, t.Largest.UserKey, gap) })
		})
		if len(gaps) > 0 {
			slices.SortFunc(gaps, func(a, b pebble.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
			defer s.e.noteReshaped()
			return s.e.db.Excise(context.Background(), gaps[len(gaps)/2]) == nil
		}
	}
	return false
}

// hasRoomToCompact is false if not even one table would fit, however it was cut.
func (s *space) hasRoomToCompact() bool {
	return enginefs.HasRoom(s.disk, s.dir, s.keepFree()+s.e.tuning.TargetFileSizes[1])
}

// gapBefore returns a span just before all the entries of a stored key's owner. It holds no key.
func gapBefore(stored []byte) (gap pebble.KeyRange, ok bool) {
	at := kindOffset(stored)
	if at < 0 {
		return gap, false
	}
	return pebble.KeyRange{Start: append(stored[:at:at], kindFirst), End: append(stored[:at:at], kindVersion)}, true
}

func straddles(first, last []byte, gap pebble.KeyRange) bool {
	return bytes.Compare(first, gap.Start) < 0 && bytes.Compare(gap.End, last) < 0
}
