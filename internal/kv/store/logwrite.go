package store

import (
	"time"

	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/raftlog"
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

func (w *worker) newLogWrite() *logWrite {
	if n := len(w.spareWrites) - 1; n >= 0 {
		lw := w.spareWrites[n]
		w.spareWrites = w.spareWrites[:n]
		return lw
	}
	lw, l := &logWrite{worker: w}, &w.store.logWriter
	lw.done = func() { l.writes = append(l.writes, lw) }
	return lw
}

func (w *worker) hasLogWork() bool {
	return len(w.logWrite.promises)+len(w.logWrite.callbacks) > 0 || !w.logBatch.Empty()
}

func (w *worker) beginWrite() {
	lw := w.logWrite
	w.logWrite = w.newLogWrite()
	w.scheduler.beginWrite(w.now)
	w.store.logWriter.write(w.logBatch, lw.done)
}

// logWriter takes the workers' writes to the log, and hands on what waited for them.
type logWriter struct {
	store *Store
	syncTimes
	// These belong to whoever is flushing the log.
	writes []*logWrite
	outbox outbox
}

// write queues a batch. One sync serves all the batches that queued during the last.
func (l *logWriter) write(b *raftlog.Batch, done func()) {
	if l.store.env.Log.Write(b, done) {
		l.busySince.Store(int64(l.store.runtime.Mono())) // waiting for a thread counts too
		l.store.runtime.Go(TaskLog, l.flush)
	}
	l.store.syncer.relieveLog()
}

func (l *logWriter) flush() {
	l.busySince.CompareAndSwap(0, int64(l.store.runtime.Mono()))
	err := l.store.env.Log.Flush()
	l.busySince.Store(0)
	if err != nil {
		l.store.fail(err)
	}
}

func (l *logWriter) synced(sequence uint64) {
	l.store.testify(sequence)
	if since := l.busySince.Load(); since != 0 {
		now := int64(l.store.runtime.Mono())
		l.busySince.CompareAndSwap(since, now)
		l.store.env.Peers.NoteSync(time.Duration(now - since))
		l.note(time.Duration(now-since), time.Duration(now))
	}
}

// endWrites follows a sync. All the workers' promises to a peer leave in one batch, straight
// from the log's goroutine, since commits are waiting for them.
func (l *logWriter) endWrites() {
	for _, lw := range l.writes {
		for _, p := range lw.promises {
			if p.frame != nil {
				l.outbox.addFrame(p.to, p.frame)
			} else {
				l.outbox.add(p.to.Store, p.to.Boot, p.message)
			}
		}
	}
	l.outbox.send(l.store)
	for _, lw := range l.writes {
		lw.worker.scheduler.endWrite(lw)
	}
	l.writes = l.writes[:0]
}

// maxSpareWrites is more than a worker has under way, unless its disk stalls.
const maxSpareWrites = 16

func (w *worker) takeDurable(lw *logWrite) {
	for _, a := range lw.appended {
		a.Durable()
	}
	for _, p := range lw.promises {
		if p.frame != nil {
			p.frame.Release()
		}
	}
	clear(lw.promises)
	clear(lw.appended)
	clear(lw.callbacks)
	if lw.promises, lw.appended, lw.callbacks = lw.promises[:0], lw.appended[:0], lw.callbacks[:0]; len(w.spareWrites) < maxSpareWrites {
		w.spareWrites = append(w.spareWrites, lw)
	}
}
