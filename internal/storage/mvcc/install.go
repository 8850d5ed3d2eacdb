package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/buffer"
	"github.com/seamkv/seam/internal/storage/valuefile"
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
	defer func() { // last, or a fill could bring back what was there
		e.cache.Void(clear)
		e.gaps.forget(storedSpan(clear))
	}()
	if i.spilled() {
		return e.installTable(i, clear, meta)
	}
	return e.installBatch(i, clear, meta)
}

func (e *Engine) installBatch(i *Import, clear keys.Span, meta []MetaWrite) error {
	b := e.NewBatch()
	if err := b.Clear(clear); err != nil {
		return err
	}
	first := len(b.changes.List)
	err := eachEntry(i.small, func(stored, value []byte) error {
		b.changes.Add(buffer.Set, entryHash(stored), stored, value)
		return nil
	})
	if err != nil {
		return err
	}
	slices.Reverse(b.changes.List[first:]) // a buffer takes each key's versions oldest first
	for _, m := range meta {
		if m.Value == nil {
			b.DeleteMeta(m.Key)
		} else {
			b.SetMeta(m.Key, m.Value)
		}
	}
	if err := e.addToBuffer(&b.changes, nil); err != nil {
		return err
	}
	b.noteRemovals()
	return e.packs.sync()
}

func (e *Engine) installTable(i *Import, clear keys.Span, meta []MetaWrite) error {
	defer e.lockFlusher()()
	lower, upper := storedSpan(clear)
	if e.buffersTouch(lower, upper, meta) { // they would lie over the table
		e.sealAny()
		if err := e.flushThrough(e.behind.filling().Number - 1); err != nil {
			return err
		}
	}
	// An ingest would outlive earlier commits.
	if err := e.packs.sync(); err != nil {
		return err
	}
	found, unread := e.NewBatch().survey(lower, upper) // what cannot be read is cleared all the same
	e.gathering.noteCleared(found.values, found.inPart || unread != nil)
	metaPath := e.newTablePath(0) // not beside the import, whose budget cannot know its size (R13)
	defer e.remove(metaPath)
	moved, err := i.values.MoveIn()
	if err == nil {
		err = e.writeMetaTable(metaPath, moved, meta)
	}
	if err != nil {
		return e.gathering.noteUnused(moved, err)
	}
	for _, m := range meta {
		if key := appendMetaKey(nil, m.Key); isMeta(key, Fleeting) && m.Value != nil {
			e.flusher.noteFleeting(string(key), true)
		}
	}
	defer e.tables.Deleting()()
	return e.gathering.noteUnused(moved, e.ingest(append(slices.Clone(i.tables), metaPath), keys.Span{Start: lower, End: upper}, e.receipts.unflushed))
}

// buffersTouch reports whether they change anything between two stored keys, or any of some metadata. It ends those tracks.
func (e *Engine) buffersTouch(lower, upper []byte, meta []MetaWrite) bool {
	w, spans := &e.behind, []keys.Span{{Start: lower, End: upper}}
	w.mu.Lock()
	for _, m := range meta {
		key := appendMetaKey(nil, m.Key)
		w.end(w.filling(), key)
		spans = append(spans, keys.Span{Start: key, End: append(slices.Clip(key), 0)})
	}
	w.publish(w.filling())
	layers := make([]buffer.Cursor, len(*w.list.Load()))
	w.pinEach(layers, nil)
	w.mu.Unlock()
	defer unpinAll(layers)
	return slices.ContainsFunc(layers, func(c buffer.Cursor) bool {
		return slices.ContainsFunc(spans, func(span keys.Span) bool {
			c.Seek(span.Start)
			return c.Key != nil && span.Contains(c.Key) || c.Cleared().Highest(span) > 0
		})
	})
}

func (e *Engine) writeMetaTable(path string, values []valuefile.Info, meta []MetaWrite) error {
	meta = slices.Clone(meta)
	slices.Reverse(meta)
	slices.SortStableFunc(meta, func(a, b MetaWrite) int { return bytes.Compare(a.Key, b.Key) })
	meta = slices.CompactFunc(meta, func(a, b MetaWrite) bool { return bytes.Equal(a.Key, b.Key) })

	table, err := e.createTable(path)
	if err != nil {
		return err
	}
	err = errors.Join(listValueFiles(table, values, nil), e.receipts.writeForIngest(table, e.receipts.unflushed))
	for _, m := range meta {
		if key := appendMetaKey(nil, m.Key); m.Value == nil && err == nil {
			err = table.Delete(key)
		} else if err == nil {
			err = table.Set(key, m.Value)
		}
	}
	return errors.Join(err, table.Close())
}
