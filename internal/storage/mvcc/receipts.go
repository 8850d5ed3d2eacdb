package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// receipts let an engine prove at Open that it holds a prefix of what it was given.
//
// Pebble takes a damaged record of a manifest or a log for that file's end, and goes on
// with the next file. What lay between is then missing, under good checksums. So each
// batch is a numbered step, which writes its own receipt and takes away the one before.
// A whole engine has exactly one. A hole leaves two, since the step that would have
// taken the earlier one away is lost.
//
// An ingested table is not ordered with the batches, so it has a slip instead. A step
// writes the slip, the ingest takes it away, and the receipts in between list it. A
// slip that the last receipt does not list shows that its ingest is lost.
type receipts struct {
	// mu is held across a commit, so that steps reach Pebble in order.
	mu        sync.Mutex
	ingesting []uint64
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
	kindSlip    = 's'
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
	for _, slip := range r.ingesting {
		r.note = binary.BigEndian.AppendUint64(r.note, slip)
	}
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

// beginIngest returns the key that the ingest must delete. Call end once it has.
func (e *Engine) beginIngest() (slip []byte, end func(), err error) {
	r, b := &e.receipts, e.db.NewBatch()
	defer b.Close()
	r.mu.Lock()
	defer r.mu.Unlock()
	step := r.last.Load() + 1
	slip, r.ingesting = appendReceiptKey(nil, kindSlip, step), append(r.ingesting, step)
	_ = b.Set(slip, nil, nil)
	return slip, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.ingesting = slices.DeleteFunc(r.ingesting, func(other uint64) bool { return other == step })
	}, e.failure.Set(r.commitStep(b, e.opts.Stamp()))
}

// checkReceipts returns ErrDamaged unless the engine is whole up to Options.Vouched at least.
// Otherwise it returns the slips of the ingests that a crash cut short.
func (e *Engine) checkReceipts() (slips []uint64, err error) {
	it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: []byte{receiptPrefix}, UpperBound: []byte{receiptPrefix + 1}})
	if err != nil {
		return nil, err
	}
	steps, note := map[byte][]uint64{}, make([]byte, 8)
	for ok := it.First(); ok; ok = it.Next() {
		kind := it.Key()[1]
		if steps[kind] = append(steps[kind], binary.BigEndian.Uint64(it.Key()[2:])); kind == kindReceipt {
			note = bytes.Clone(it.Value())
		}
	}
	if err := it.Close(); err != nil {
		return nil, err
	}
	r, found := &e.receipts, steps[kindReceipt]
	if len(found) > 0 {
		r.last.Store(found[len(found)-1])
	}
	switch {
	case len(found) > 1, len(found) != len(steps[kindOrigin]):
		return nil, fmt.Errorf("%w: writes are missing from the middle, as its receipts are %v", ErrDamaged, found)
	case r.last.Load() < e.opts.Vouched:
		return nil, fmt.Errorf("%w: it ends at step %d, though step %d had been synced", ErrDamaged, r.last.Load(), e.opts.Vouched)
	}
	r.recoveredStamp = binary.BigEndian.Uint64(note)
	listed := slices.Collect(slices.Chunk(note[8:], 8))
	for _, slip := range steps[kindSlip] {
		if !slices.ContainsFunc(listed, func(l []byte) bool { return binary.BigEndian.Uint64(l) == slip }) {
			return nil, fmt.Errorf("%w: the table that was installed at step %d is missing", ErrDamaged, slip)
		}
	}
	return steps[kindSlip], nil
}

func (e *Engine) withdrawSlips(slips []uint64) error {
	b := e.db.NewBatch()
	defer b.Close()
	for _, slip := range slips {
		_ = b.Delete(appendReceiptKey(nil, kindSlip, slip), nil)
	}
	if b.Empty() {
		return nil
	}
	return errors.Join(e.receipts.commitStep(b, e.receipts.recoveredStamp), e.err())
}

// Durable returns the latest step that a Sync has made durable since Open. Keep it
// elsewhere, and pass it to the next Open as Options.Vouched.
func (e *Engine) Durable() uint64 { return e.receipts.durable.Load() }

// RecoveredStamp returns what Options.Stamp gave for the last step that Open found.
func (e *Engine) RecoveredStamp() uint64 { return e.receipts.recoveredStamp }
