package mvcc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/seamkv/seam/internal/base/keys"
)

// receipts let an engine prove at Open that it holds a prefix of what it was given.
//
// Pebble takes a damaged record of a manifest or a log for that file's end, and goes on
// with the next file. What lay between is then missing, under good checksums. So each
// batch is a numbered step, which writes its own receipt and takes away the one before.
// A whole engine has exactly one. A hole leaves two, since the step that would have
// taken the earlier one away is lost.
//
// Ingests are not ordered with the batches, so they have receipts of their own, which work
// the same way. The step after each says how many there have been.
type receipts struct {
	e *Engine
	// ingests counts them, counted is what the steps say, and unflushed is the first buffer that they lack. The flusher's lock guards these.
	ingests, counted, unflushed uint64
	// mu is held across a commit, so that steps reach Pebble in order.
	mu        sync.Mutex
	key, note []byte // scratch
	// last is the latest step that Pebble has, and durable the latest that is synced.
	last, durable atomic.Uint64
	// recoveredStamp is from the last receipt that Open found.
	recoveredStamp uint64
}

// A key is receiptPrefix, one of these and a step.
const (
	// The origin is the first step's, and stays. Without it the hole is at the front.
	kindOrigin  = 'o'
	kindReceipt = 'r'
	// This has the count of ingests in place of a step.
	kindIngests = 'i'
	// 9dd52c34 wrote a slip before each ingest, which took it away. The receipts in between list it.
	kindSlip = 's'
	// This has a table's number in place of a step (salts.go).
	kindSalt = 't'
	// This has 0 in place of a step, and says how many values are dead (gather.go).
	kindDeadValues = 'v'
)

func appendReceiptKey(dst []byte, kind byte, step uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, receiptPrefix, kind), step)
}

// commitStep makes b the next step, without syncing it. The caller holds r.mu.
func (r *receipts) commitStep(b *pebble.Batch, stamp uint64) error {
	last := r.last.Load()
	if last == 0 {
		_ = b.Set(appendReceiptKey(nil, kindOrigin, 0), nil, nil) // a batch with no index cannot fail
	} else {
		r.key = appendReceiptKey(r.key[:0], kindReceipt, last)
		_ = b.SingleDelete(r.key, nil) // the two vanish together in a flush
	}
	r.key, r.note = appendReceiptKey(r.key[:0], kindReceipt, last+1), binary.BigEndian.AppendUint64(r.note[:0], stamp)
	_ = b.Set(r.key, r.note, nil)
	err := b.Commit(pebble.NoSync)
	if err == nil {
		r.last.Store(last + 1)
	}
	return err
}

func (r *receipts) synced(step uint64) {
	for old := r.durable.Load(); old < step && !r.durable.CompareAndSwap(old, step); {
		old = r.durable.Load()
	}
}

func ingestKey(count uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{ingestPrefix}, count)
}

// writeForIngest gives the next ingest its receipt. With it the tables will have the buffers before unflushed.
func (r *receipts) writeForIngest(table *sstable.Writer, unflushed uint64) (err error) {
	last := r.ingests
	if last == 0 {
		err = table.Set(ingestKey(0), nil) // the origin
	} else {
		err = table.Delete(ingestKey(last))
	}
	note := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.e.opts.Stamp()), unflushed)
	return errors.Join(err, table.Set(ingestKey(last+1), note))
}

// ingest has Pebble take in tables, one of which has the receipt, and first clear a span of stored keys
// if that has a start. It is durable on return, and every reader can find them. The caller holds the flusher's lock.
//
// The tables share no span with the packs and the steps' receipts, so they never wait for a memtable.
func (e *Engine) ingest(paths []string, clear keys.Span, unflushed uint64) (err error) {
	if err = e.err(); err != nil {
		return err
	} else if clear.Start == nil {
		err = e.db.Ingest(context.Background(), paths)
	} else {
		_, err = e.db.IngestAndExcise(context.Background(), paths, nil, nil, pebble.KeyRange{Start: clear.Start, End: clear.End})
	}
	if e.noteReshaped(); err != nil {
		return err
	}
	e.tables.Refresh(e.db)
	r, b := &e.receipts, e.db.NewBatch()
	defer b.Close()
	_ = b.Delete(appendReceiptKey(nil, kindIngests, r.counted), nil)
	r.ingests, r.counted, r.unflushed = r.ingests+1, r.ingests+1, unflushed
	_ = b.Set(appendReceiptKey(nil, kindIngests, r.ingests), nil, nil)
	e.packs.dropPacks(b, unflushed)
	if err := e.commit(b); err != nil {
		return err
	}
	return e.syncSteps()
}

// checkIngests returns ErrDamaged unless the tables have every ingest up to some point, and as many as the steps have counted.
func (r *receipts) checkIngests(counted []uint64) error {
	it, err := r.e.db.NewIter(&pebble.IterOptions{LowerBound: []byte{ingestPrefix}, UpperBound: []byte{ingestPrefix + 1}})
	if err != nil {
		return err
	}
	found := []uint64{}
	for ok := it.First(); ok; ok = it.Next() {
		r.ingests = binary.BigEndian.Uint64(it.Key()[1:])
		if found = append(found, r.ingests); len(it.Value()) > 0 {
			r.recoveredStamp, r.unflushed = max(r.recoveredStamp, binary.BigEndian.Uint64(it.Value())), binary.BigEndian.Uint64(it.Value()[8:])
		}
	}
	r.counted = slices.Max(append(counted, 0))
	switch err := it.Close(); {
	case err != nil:
		return err
	case len(found) > 0 && !slices.Equal(found, []uint64{0, r.ingests}):
		return fmt.Errorf("%w: tables are missing from the middle, as their receipts are %v", ErrDamaged, found)
	case r.counted > r.ingests:
		return fmt.Errorf("%w: it has the tables of %d flushes and installs, though there were %d", ErrDamaged, r.ingests, r.counted)
	}
	return nil
}

// check returns ErrDamaged unless the engine is whole up to Options.Vouched at least.
// Otherwise it returns the slips of the ingests that a crash cut short.
func (r *receipts) check() (slips []uint64, err error) {
	it, err := r.e.db.NewIter(&pebble.IterOptions{LowerBound: []byte{receiptPrefix}, UpperBound: []byte{receiptPrefix + 1}})
	if err != nil {
		return nil, err
	}
	steps, note := map[byte][]uint64{}, make([]byte, 8)
	for ok := it.First(); ok; ok = it.Next() {
		kind := it.Key()[1]
		if steps[kind] = append(steps[kind], binary.BigEndian.Uint64(it.Key()[2:])); kind == kindReceipt {
			note = bytes.Clone(it.Value())
		} else if kind == kindDeadValues {
			r.e.gathering.recall(it.Value())
		}
	}
	if err := it.Close(); err != nil {
		return nil, err
	}
	found := steps[kindReceipt]
	if len(found) > 0 {
		r.last.Store(found[len(found)-1])
	}
	switch {
	case len(found) > 1, len(found) != len(steps[kindOrigin]):
		return nil, fmt.Errorf("%w: writes are missing from the middle, as its receipts are %v", ErrDamaged, found)
	case r.last.Load() < r.e.opts.Vouched:
		return nil, fmt.Errorf("%w: it ends at step %d, though step %d had been synced", ErrDamaged, r.last.Load(), r.e.opts.Vouched)
	}
	r.recoveredStamp = binary.BigEndian.Uint64(note)
	listed := slices.Collect(slices.Chunk(note[8:], 8))
	for _, slip := range steps[kindSlip] {
		if !slices.ContainsFunc(listed, func(l []byte) bool { return binary.BigEndian.Uint64(l) == slip }) {
			return nil, fmt.Errorf("%w: the table that was installed at step %d is missing", ErrDamaged, slip)
		}
	}
	return steps[kindSlip], r.checkIngests(steps[kindIngests])
}

func (r *receipts) withdrawSlips(slips []uint64) error {
	b := r.e.db.NewBatch()
	defer b.Close()
	for _, slip := range slips {
		_ = b.Delete(appendReceiptKey(nil, kindSlip, slip), nil)
	}
	if b.Empty() {
		return nil
	}
	return errors.Join(r.commitStep(b, r.recoveredStamp), r.e.err())
}

// Durable returns the latest step that a Sync has made durable since Open. Keep it
// elsewhere, and pass it to the next Open as Options.Vouched.
func (e *Engine) Durable() uint64 { return e.receipts.durable.Load() }

// RecoveredStamp returns what Options.Stamp gave for the last step that Open found.
func (e *Engine) RecoveredStamp() uint64 { return e.receipts.recoveredStamp }
