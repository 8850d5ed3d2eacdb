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

func (e *Engine) ballastPath(piece int) string {
	return e.disk.PathJoin(e.dir, fmt.Sprint(ballastPrefix, piece))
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
func (e *Engine) recallBallast() {
	if e.opts.KeepFree == 0 {
		return
	}
	if e.lacks(1) || !e.lacks(ballastMadeAbove) {
		DropBallast(e.disk, e.dir)
	}
	names, _ := e.disk.List(e.dir) // Pebble will meet the same error
	for _, name := range names {
		if number, ok := strings.CutPrefix(name, ballastPrefix); ok {
			piece, _ := strconv.Atoi(number)
			e.room.ballast.pieces, e.room.ballast.kept = max(e.room.ballast.pieces, piece+1), true
		}
	}
}

// tendBallast keeps room for what the logs must be left, and for a second copy of level 0 and a few tables beneath it.
// Pebble takes the pieces of level 0 in any order, and at worst frees no file before it has rewritten them all.
func (e *Engine) tendBallast() {
	if e.opts.KeepFree == 0 || e.err() != nil {
		return
	}
	var bytes int64
	if tables, level0 := e.weighTables(); tables >= min(ballastFrom, e.opts.BallastFrom) && !e.room.ballast.off.Load() {
		rewritten := min(tables, level0+2*e.tuning.TargetFileSizes[1])
		bytes = min(e.opts.KeepFree, e.logsShare()+2*e.Unflushed()) + max(rewritten, min(e.opts.KeepFree, tables/tablesPerBallast))
	}
	e.fitBallast(bytes, e.recentSublevels() >= behindSublevels)
}

// spendBallast gives it all up if a compaction has been refused, and room is still short.
func (e *Engine) spendBallast() {
	if b := &e.room.ballast; b.needed.Swap(false) && e.lacks(ballastGrownAbove) {
		b.mu.Lock()
		b.kept, b.whole = false, false
		e.shedBallast(0)
		b.mu.Unlock()
		e.fs.Backoff.End(false)
	}
}

func (e *Engine) ballastPieceBytes(piece int) int64 {
	return min(smallestPiece<<min(piece/2, 10), max(2*e.opts.KeepFree/ballastPieces, 1))
}

// fitBallast takes no room back from the compactions that it was given to. Once they are done, it comes
// before new data, so the disk counts as full until it is whole again. A piece that it cannot make costs only room.
func (e *Engine) fitBallast(bytes int64, backlog bool) {
	pieces := 0
	for ; bytes > 0; pieces++ {
		bytes -= e.ballastPieceBytes(pieces)
	}
	b, above := &e.room.ballast, int64(ballastMadeAbove)
	b.mu.Lock()
	defer b.mu.Unlock()
	if backlog && b.kept || !backlog && !b.whole && e.room.reclaiming.Load() == 0 {
		above = ballastGrownAbove
	}
	for e.shedBallast(pieces); b.pieces < pieces && !e.lacks(above); b.pieces, b.kept = b.pieces+1, true {
		if path := e.ballastPath(b.pieces); allocate(e.disk, path, e.ballastPieceBytes(b.pieces)) != nil {
			_ = e.disk.Remove(path)
			return
		}
	}
	b.whole = b.whole || b.pieces == pieces
}

// shedBallast leaves so many pieces at most. The caller holds the ballast's lock.
func (e *Engine) shedBallast(pieces int) {
	for b := &e.room.ballast; b.pieces > pieces; b.pieces-- {
		_ = e.disk.Remove(e.ballastPath(b.pieces - 1)) // it costs only room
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
