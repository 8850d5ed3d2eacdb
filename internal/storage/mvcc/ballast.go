package mvcc

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// However a compaction is cut, level 0 frees nothing until one table of each sublevel has been rewritten.
// Other files may take that room, and then nothing that the engine can do would bring it back. So it
// keeps some in files of its own, and gives those up when a compaction is refused.

const (
	// A large store's usual ballast is Options.KeepFree, and one part in tablesPerBallast of the tables up to as much again.
	// That much comes in ballastPieces, but the first ones are smaller, for a small store's sake.
	ballastPieces    = 32
	tablesPerBallast = 4
	smallestPiece    = 1 << 20
	// A store with fewer bytes of tables has no ballast. All of them would not make room for its log's next file.
	ballastFrom = 2 << 20
	// Tables of level 0 are so small that the ballast has room for one of each sublevel.
	level0TablesInKeepFree = stallSublevels * 3 / 4
	// ballastMadeAbove is how many times Options.KeepFree must be free for a piece to be made. For a backlog it is
	// ballastGrownAbove: the disk then counts as full, and the backlog stops growing while it can still be compacted.
	ballastMadeAbove  = pressedBelow + 1
	ballastGrownAbove = 2
	ballastPrefix     = "BALLAST-"
)

type ballast struct {
	mu sync.Mutex
	// The files are numbered from 0.
	pieces int
	// kept is set from when the disk has room for the ballast until that is given up.
	kept bool
	// whole is set from when all of it has been made until it is given up.
	whole bool
	// needed is set when a compaction has found no room.
	needed atomic.Bool
	// off lets tests show what is done without it.
	off atomic.Bool
}

func (s *space) ballastPath(piece int) string {
	return s.disk.PathJoin(s.dir, fmt.Sprint(ballastPrefix, piece))
}

// DropBallast gives up, as far as the disk allows, the ballast of the engine in dir, which must not be open.
func DropBallast(disk vfs.FS, dir string) {
	names, _ := disk.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, ballastPrefix) {
			_ = disk.Remove(disk.PathJoin(dir, name))
		}
	}
}

// recallBallast counts what an earlier run has left, and gives it up if opening may need the room. It does so
// too if the ballast can be made again, since a power cut or a copy may have left files that hold no room.
func (s *space) recallBallast() {
	if s.opts.KeepFree == 0 {
		return
	}
	if s.lacks(1) || !s.lacks(ballastMadeAbove) {
		DropBallast(s.disk, s.dir)
	}
	names, _ := s.disk.List(s.dir) // Pebble will meet the same error
	for _, name := range names {
		if number, ok := strings.CutPrefix(name, ballastPrefix); ok {
			piece, _ := strconv.Atoi(number)
			s.ballast.pieces, s.ballast.kept = max(s.ballast.pieces, piece+1), true
		}
	}
}

// tendBallast keeps room for what the logs must be left, and for a second copy of level 0 and a few tables beneath it.
// Pebble takes the pieces of level 0 in any order, and at worst frees no file before it has rewritten them all.
func (s *space) tendBallast() {
	if s.opts.KeepFree == 0 || s.e.err() != nil {
		return
	}
	var bytes int64
	if tables, level0 := s.weighTables(); tables >= min(ballastFrom, s.opts.BallastFrom) && !s.ballast.off.Load() {
		rewritten := min(tables, level0+2*s.e.tuning.TargetFileSizes[1])
		bytes = min(s.opts.KeepFree, s.logsShare()+2*s.e.Unflushed()) + max(rewritten, min(s.opts.KeepFree, tables/tablesPerBallast))
	}
	s.fitBallast(bytes, s.e.recentSublevels() >= behindSublevels)
}

// spendBallast gives it all up if a compaction has been refused, and room is still short.
func (s *space) spendBallast() {
	if b := &s.ballast; b.needed.Swap(false) && s.lacks(ballastGrownAbove) {
		b.mu.Lock()
		b.kept, b.whole = false, false
		s.shedBallast(0)
		b.mu.Unlock()
		s.e.fs.Backoff.End(false)
	}
}

func (s *space) ballastPieceBytes(piece int) int64 {
	return min(smallestPiece<<min(piece/2, 10), max(2*s.opts.KeepFree/ballastPieces, 1))
}

// fitBallast takes no room back from the compactions that it was given to. Once they are done, it comes
// before new data, so the disk counts as full until it is whole again. A piece that it cannot make costs only room.
func (s *space) fitBallast(bytes int64, backlog bool) {
	pieces := 0
	for ; bytes > 0; pieces++ {
		bytes -= s.ballastPieceBytes(pieces)
	}
	b, above := &s.ballast, int64(ballastMadeAbove)
	b.mu.Lock()
	defer b.mu.Unlock()
	if backlog && b.kept || !backlog && !b.whole && s.reclaiming.Load() == 0 {
		above = ballastGrownAbove
	}
	for s.shedBallast(pieces); b.pieces < pieces && !s.lacks(above); b.pieces, b.kept = b.pieces+1, true {
		if path := s.ballastPath(b.pieces); allocate(s.disk, path, s.ballastPieceBytes(b.pieces)) != nil {
			_ = s.disk.Remove(path)
			return
		}
	}
	b.whole = b.whole || b.pieces == pieces
}

// shedBallast leaves so many pieces at most. The caller holds the ballast's lock.
func (s *space) shedBallast(pieces int) {
	for b := &s.ballast; b.pieces > pieces; b.pieces-- {
		_ = s.disk.Remove(s.ballastPath(b.pieces - 1)) // it costs only room
	}
}

// allocate makes a file that takes its room, though it is not written.
func allocate(disk vfs.FS, path string, bytes int64) error {
	f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = f.Preallocate(0, bytes); err == nil {
		_, err = f.WriteAt([]byte{0}, bytes-1)
	}
	return errors.Join(err, f.Close())
}
