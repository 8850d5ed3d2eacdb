package store

import (
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A logWrite is all that waits for one of a worker's writes to be durable. It is used again.
type logWrite struct {
	worker    *worker
	promises  []promise
	appended  []raftgroup.Appended
	callbacks []func()
	// done is for the log.
	done func()
}

// A promise is a frame or a message that relies on the log (R34).
type promise struct {
	to      raftgroup.Sender
	frame   *wire.Frame
	message *wire.Message
}

// written belongs to whoever is flushing the log.
type written struct {
	writes []*logWrite
	outbox outbox
}

func (w *worker) newLogWrite() *logWrite {
	if n := len(w.spareWrites) - 1; n >= 0 {
		lw := w.spareWrites[n]
		w.spareWrites = w.spareWrites[:n]
		return lw
	}
	lw, written := &logWrite{worker: w}, &w.store.written
	lw.done = func() { written.writes = append(written.writes, lw) }
	return lw
}

func (w *worker) hasLogWork() bool {
	return len(w.logWrite.promises)+len(w.logWrite.callbacks) > 0 || !w.logBatch.Empty()
}

func (w *worker) beginWrite() {
	lw := w.logWrite
	w.logWrite = w.newLogWrite()
	w.scheduler.beginWrite(w.now)
	w.store.writeLog(w.logBatch, lw.done)
}

// endWrites follows a sync. All the workers' promises to a peer leave in one batch, straight
// from the log's goroutine, since commits are waiting for them.
func (s *Store) endWrites() {
	written := &s.written
	for _, lw := range written.writes {
		for _, p := range lw.promises {
			if p.frame != nil {
				written.outbox.addFrame(p.to, p.frame)
			} else {
				written.outbox.add(p.to.Store, p.to.Boot, p.message)
			}
		}
	}
	written.outbox.send(s)
	for _, lw := range written.writes {
		lw.worker.scheduler.endWrite(lw)
	}
	written.writes = written.writes[:0]
}

// maxSpareWrites is more than a worker has under way, unless its disk stalls.
const maxSpareWrites = 4

func (w *worker) takeDurable(lw *logWrite) {
	for _, a := range lw.appended {
		a.Durable()
	}
	clear(lw.promises)
	clear(lw.appended)
	clear(lw.callbacks)
	if lw.promises, lw.appended, lw.callbacks = lw.promises[:0], lw.appended[:0], lw.callbacks[:0]; len(w.spareWrites) < maxSpareWrites {
		w.spareWrites = append(w.spareWrites, lw)
	}
}
