package mvcc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/base/keys"
)

// MetaWrite sets a key of the metadata, or deletes it if Value is nil. Of two
// for one key, the later counts.
type MetaWrite struct {
	Key, Value []byte
}

// Install clears a span, which must cover the import's, and writes the finished
// import and the metadata, all in one step that is atomic in a crash and durable
// on return (R16). It ends the import, whatever the outcome. No batch may commit
// to the span meanwhile: its news could reach the cache after the install's.
func (e *Engine) Install(i *Import, clear keys.Span, meta []MetaWrite) error {
	defer i.Discard()
	if i.state != importFinished {
		return errors.New("mvcc: installing an import that is not finished")
	}
	if !clear.Covers(i.span) {
		return fmt.Errorf("mvcc: installing %v, but clearing only %v", i.span, clear)
	}
	defer e.tables.Deleting()()
	defer func() { _ = e.spanChanged(clear) }() // an error has failed the engine
	if i.spilled {
		return e.installTable(i, clear, meta)
	}
	return e.installBatch(i, clear, meta)
}

func (e *Engine) installBatch(i *Import, clear keys.Span, meta []MetaWrite) error {
	b := e.NewBatch()
	if err := b.Clear(clear); err != nil {
		return err
	}
	err := eachEntry(i.small, func(stored, value []byte) error {
		b.add(opSet, 0, stored, value)
		return nil
	})
	if err != nil {
		return err
	}
	for _, m := range meta {
		if m.Value == nil {
			b.DeleteMeta(m.Key)
		} else {
			b.SetMeta(m.Key, m.Value)
		}
	}
	return b.writeThrough(pebble.Sync)
}

func (e *Engine) installTable(i *Import, clear keys.Span, meta []MetaWrite) error {
	if err := e.unpackAll(); err != nil { // or a pack would override the table's metadata
		return err
	}
	e.behind.committing.Lock()
	e.packs.expect(meta)
	e.behind.committing.Unlock()
	slip, ingested, err := e.beginIngest()
	if err != nil {
		return err
	}
	if err := e.writeMetaTable(i.metaPath(), meta, slip); err != nil {
		return err
	}
	// An ingest may bypass the write-ahead log, and so outlive earlier commits.
	if err := e.Sync(); err != nil {
		return err
	}
	lower, upper := storedSpan(clear)
	err = e.ingest(func() error {
		_, err := e.db.IngestAndExcise(context.Background(), []string{i.path, i.metaPath()}, nil, nil, pebble.KeyRange{Start: lower, End: upper})
		if err == nil {
			ingested() // whether or not it went through the log, a step that no longer lists it vouches for it
		}
		return err
	})
	if err != nil {
		return err
	}
	return e.syncSteps()
}

// ingest has Pebble take in tables or cut them, and sees to it that a memtable follows that in its log. As it opens, Pebble
// flushes all that it has replayed, unless that ends in an ingest and a batch that bypassed the memtable. It would then begin
// a new log while it still needed the last, and the next Open would take a torn end of that one for damage.
func (e *Engine) ingest(do func() error) error {
	e.ingesting.RLock()
	defer e.ingesting.RUnlock()
	err := do()
	if e.tables.Reshaped(); err != nil {
		return err
	}
	b := e.db.NewBatch()
	defer b.Close()
	_ = b.Delete(appendReceiptKey(nil, kindSlip, 0), nil) // there is none, but a step must change something
	e.step(b)
	return nil
}

// mayBypassMemTable errs on the safe side. Pebble draws the line at half a memtable, in which an entry takes some 200 bytes more.
func (e *Engine) mayBypassMemTable(b *pebble.Batch) bool {
	return int64(b.Len())+256*int64(b.Count()) >= e.opts.MemTableBytes/4
}

func (e *Engine) writeMetaTable(path string, meta []MetaWrite, slip []byte) error {
	meta = slices.Clone(meta)
	slices.Reverse(meta)
	slices.SortStableFunc(meta, func(a, b MetaWrite) int { return bytes.Compare(a.Key, b.Key) })
	meta = slices.CompactFunc(meta, func(a, b MetaWrite) bool { return bytes.Equal(a.Key, b.Key) })

	table, err := e.createTable(path)
	if err != nil {
		return err
	}
	for _, m := range meta {
		if key := appendMetaKey(nil, m.Key); m.Value == nil {
			err = table.Delete(key)
		} else {
			err = table.Set(key, m.Value)
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, table.Delete(slip), table.Close())
}
