package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/seamkv/seam/internal/storage/buffer"
)

// packBytes is the size of the largest pack, unless that has one item. Pebble allocates anew for each block of 256 KiB or more that it writes.
const packBytes = 64 << 10

// packs make changes durable that cannot wait for their buffer's flush. A pack is one of Pebble's
// entries, and holds some of one buffer's items. Only packs and receipts pass through Pebble's
// log and memtable. Open replays the packs, but for those of buffers that the tables have.
type packs struct {
	e *Engine
	// mu is held from taking what is due until Pebble has it.
	mu    sync.Mutex
	count uint64
	// newest is the last buffer that has any, if there are some.
	newest uint64
	some   bool
	// These are scratch.
	links   []position
	encoded []byte
	batch   *pebble.Batch

	// These are as of the last Checkpoint, and the last time that nothing was left deferred.
	written, flushes, undeferredAt int64
	// calm counts the last Checkpoints that have found the writes quiet.
	calm int
}

func packKey(number, count uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{packPrefix}, number), count)
}

// Sync makes durable everything that was committed before the call.
func (e *Engine) Sync() error {
	e.packs.hasten(e.opts.MemTableBytes / 2)
	if err := e.flushSealed(); err != nil {
		return err
	}
	return e.SyncUndeferred()
}

// hasten leaves nothing deferred in the filling buffer. If that is more than most bytes, a flush takes the place of packs.
func (p *packs) hasten(most int64) (sealed bool) {
	w := &p.e.behind
	w.mu.Lock()
	defer w.mu.Unlock()
	if sealed = p.unhastened() > most; sealed {
		w.seal(0, 0)
	} else {
		w.undeferAll(w.filling())
		w.publish(w.filling())
	}
	p.undeferredAt = int64(w.written)
	return sealed
}

// unhastened is how much the filling buffer has taken since hasten. The caller holds its lock.
func (p *packs) unhastened() int64 {
	return min(int64(p.e.behind.written)-p.undeferredAt, int64(p.e.behind.filling().Size()))
}

// quietCheckpoints is how many it would take to fill a buffer, at a rate of writes that counts as quiet.
const quietCheckpoints = 64

// What a busy spell has left waits until so many in a row are quiet, or each lull would cost a flush.
const calmCheckpoints = 6

// quietBytes is the most that is written from one quiet Checkpoint to the next.
func (o Options) quietBytes() int64 { return max(int64(o.bufferBytes()/quietCheckpoints), 4<<10) }

// maxRoutinePack is the most that a quiet Checkpoint packs. A pack is written in one burst, which the Raft log's syncs wait behind.
func (o Options) maxRoutinePack() int64 {
	return min(max(o.quietBytes()*3/2, 1<<20), o.MemTableBytes/2)
}

// Checkpoint is SyncUndeferred, and is to be called twice a second. It does not let tracks wait for a buffer
// that fills slowly, or has deferred more than so many bytes. It reports whether Kept may have risen for them all.
func (e *Engine) Checkpoint(maxDeferred int64) (kept bool, err error) {
	w, p := &e.behind, &e.packs
	w.mu.Lock()
	if p.calm++; int64(w.written)-p.written > e.opts.quietBytes() {
		p.calm = 0
	}
	most := e.opts.maxRoutinePack()
	due := p.calm > 0 && p.unhastened() <= most || p.calm >= calmCheckpoints
	if p.unhastened() > maxDeferred { // the logs need the room, and may often
		due, most = true, e.opts.MemTableBytes/2
	}
	kept = due || p.flushes != int64(w.flushes)
	p.written, p.flushes = int64(w.written), int64(w.flushes)
	w.mu.Unlock()
	if due && p.hasten(most) {
		e.flushSoon()
	} else if !due { // a step with no pack still vouches for the caller's log
		b := e.db.NewBatch()
		defer b.Close()
		_ = e.commit(b) // an error has failed the engine
	}
	return kept, e.SyncUndeferred()
}

// SyncUndeferred makes durable everything that was committed before the call, but for what tracks defer.
func (e *Engine) SyncUndeferred() error {
	e.behind.mu.Lock()
	large := e.behind.dueBytes > e.opts.maxPacked()
	e.behind.mu.Unlock()
	if large {
		if err := e.flush(); err != nil {
			return err
		}
	}
	return e.packs.sync()
}

// maxPacked is the most that is packed in one step, where a flush may take its place. Pebble keeps
// such a step on the heap, for as long as any scan that began before its own flush.
func (o Options) maxPacked() int { return int(max(o.MemTableBytes/2, 1<<20)) }

// sync is SyncUndeferred with no flush.
func (p *packs) sync() error {
	marks, err := p.packDue()
	if err == nil {
		err = p.e.syncSteps()
	}
	if err == nil {
		p.e.behind.mu.Lock()
		defer p.e.behind.mu.Unlock()
		p.e.behind.keep(marks)
	}
	return err
}

// packDue gives Pebble all that is due in one step, in the order in which it was committed.
func (p *packs) packDue() ([]trackMark, error) {
	w := &p.e.behind
	p.mu.Lock()
	defer p.mu.Unlock()
	w.mu.Lock()
	w.undefer(w.filling(), &w.untracked)
	due, marks, layers := w.due, w.dueMarks, make([]buffer.Cursor, len(*w.list.Load()))
	w.due, w.dueMarks, w.dueBytes = make([]position, 0, len(due)), make([]trackMark, 0, len(marks)), 0
	w.pinEach(layers, nil)
	w.mu.Unlock()
	defer unpinAll(layers)

	// A buffer that is gone is durable, and so are the earlier ones.
	itemAt := func(at position) buffer.Item {
		if i := slices.IndexFunc(layers, func(c buffer.Cursor) bool { return c.Number == uint64(at>>32) }); i >= 0 && at != 0 {
			return layers[i].Item(uint32(at))
		}
		return nil
	}
	links, total := p.links[:0], 0
	for _, at := range due {
		for link := itemAt(at); link != nil; link = itemAt(at) {
			earlier, size := readLink(link)
			links, total, at = append(links, at), total+int(size), earlier
		}
	}
	if p.links = links; len(links) == 0 {
		return marks, p.e.err()
	}
	slices.Sort(links)
	if p.batch == nil {
		p.batch = p.e.db.NewBatch(pebble.WithMaxRetainedSizeBytes(int(p.e.opts.packTableBytes / 2)))
	}
	b := p.batch
	if int64(total) > p.e.opts.packTableBytes { // Pebble keeps such a batch until it is flushed, and would double it as it grew
		_ = b.SetRepr(make([]byte, batchrepr.HeaderLen, batchrepr.HeaderLen+total+total/64)) // an empty one is sound
	}
	defer b.Reset()
	endPack := func(at position) {
		p.count, p.newest, p.some = p.count+1, uint64(at>>32), true
		_ = b.Set(packKey(p.newest, p.count), p.encoded, nil) // a batch in memory cannot fail
		p.encoded = p.encoded[:0]
	}
	for i, at := range links {
		_, size := readLink(itemAt(at))
		for it := itemAt(at)[linkSize:size]; len(it) > 0; it = it[it.Size():] {
			if len(p.encoded) > 0 && len(p.encoded)+int(it.Size()) > packBytes {
				endPack(at)
			}
			p.encoded = appendBytes(appendBytes(append(p.encoded, byte(it.Op())), it.Key()), it.Value())
		}
		if i+1 == len(links) || links[i+1]>>32 != at>>32 {
			endPack(at)
		}
	}
	if cap(p.encoded) > maxIdleBatch {
		p.encoded = nil
	}
	return marks, p.e.commit(b)
}

// dropPacks adds to a step the deletion of the packs from before a buffer.
func (p *packs) dropPacks(b *pebble.Batch, before uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.some {
		_ = b.DeleteRange([]byte{packPrefix}, packKey(before, 0)[:9], nil)
		p.some = p.newest >= before
	}
}

// replay returns the first buffer, with what earlier runs have packed from a buffer on.
func (p *packs) replay(from uint64) (*buffer.Buffer, error) {
	var size, items int
	next := from
	err := p.each(from, func(number uint64, _ buffer.Op, key, value []byte) {
		size, items, next = size+buffer.ItemHeader+len(key)+len(value), items+1, number+1
	})
	if err != nil {
		return nil, err
	}
	b := buffer.New(max(size, p.e.opts.bufferBytes()), items)
	b.Number = next
	defer b.Publish()
	return b, p.each(from, func(number uint64, op buffer.Op, key, value []byte) {
		p.newest, p.some = number, true
		var hash uint64
		if isHashed(op, key) {
			hash = entryHash(key)
		}
		addItem(b, op, hash, key, value)
	})
}

// each reads the packs of 9dd52c34 too, whose keys end after the first number.
func (p *packs) each(from uint64, fn func(number uint64, op buffer.Op, key, value []byte)) error {
	it, err := p.e.db.NewIter(&pebble.IterOptions{LowerBound: packKey(from, 0)[:9], UpperBound: []byte{packPrefix + 1}})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
		d := decoder{rest: it.Value(), failed: len(it.Key()) < 9}
		for d.more() && !d.failed {
			if op, key, value := buffer.Op(d.number()), d.bytes(), d.bytes(); op < buffer.Link && len(key) > 0 && (!isHashed(op, key) || isEntry(key)) {
				fn(binary.BigEndian.Uint64(it.Key()[1:]), op, key, value)
			} else {
				d.fail()
			}
		}
		if d.failed {
			return errors.Join(fmt.Errorf("%w: pack %x", ErrCorrupt, it.Key()), it.Close())
		}
	}
	return it.Close()
}

func isEntry(stored []byte) bool {
	return kindOffset(stored) > 0 && len(stored) == prefixLen(stored)+timestampSize
}
