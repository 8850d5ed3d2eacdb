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
	// The usual ballast is Options.KeepFree, and one part in tablesPerBallast of the tables up to as much again.
	// That much comes in ballastPieces.
	ballastPieces    = 32
	tablesPerBallast = 4
	// Tables of level 0 are so small that the ballast has room for one of each sublevel.
	level0TablesInKeepFree = stallSublevels * 3 / 4
	// ballastMadeAbove is how many times Options.KeepFree must be free for a piece to be made.
	ballastMadeAbove = pressedBelow + 1
	ballastPrefix    = "BALLAST-"
)

type ballast struct {
	mu sync.Mutex
	// The files are numbered from 0.
	pieces int
	// needed is set when a compaction has found no room.
	needed atomic.Bool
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
			e.room.ballast.pieces = max(e.room.ballast.pieces, piece+1)
		}
	}
}

// tendBallast keeps none for a small store. While compactions are behind it has room for a second copy of
// level 0, since Pebble takes the pieces in any order, and at worst frees no file before it has rewritten them all.
func (e *Engine) tendBallast() {
	if e.opts.KeepFree == 0 || e.err() != nil {
		return
	}
	var tables, bytes int64
	levels := &e.db.DebugCurrentVersion().Levels
	for _, level := range levels {
		tables += int64(level.AggregateSize())
	}
	if tables >= e.opts.BallastFrom {
		if bytes = e.opts.KeepFree + min(e.opts.KeepFree, tables/tablesPerBallast); e.recentSublevels() >= behindSublevels {
			bytes = max(bytes, e.opts.KeepFree+int64(levels[0].AggregateSize()))
		}
	}
	e.fitBallast(int(bytes / e.ballastPieceBytes()))
}

// spendBallast gives it all up if a compaction has been refused, and room is still short.
func (e *Engine) spendBallast() {
	if e.room.ballast.needed.Swap(false) && e.lacks(2) {
		e.fitBallast(0)
		e.fs.Backoff.End(false)
	}
}

func (e *Engine) ballastPieceBytes() int64 { return max(2*e.opts.KeepFree/ballastPieces, 1) }

// fitBallast adds pieces only while the disk is far from full. One that it cannot make or remove costs only room.
func (e *Engine) fitBallast(pieces int) {
	b := &e.room.ballast
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; b.pieces > pieces; b.pieces-- {
		_ = e.disk.Remove(e.ballastPath(b.pieces - 1))
	}
	for ; b.pieces < pieces && !e.lacks(ballastMadeAbove); b.pieces++ {
		if path := e.ballastPath(b.pieces); allocate(e.disk, path, e.ballastPieceBytes()) != nil {
			_ = e.disk.Remove(path)
			return
		}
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
