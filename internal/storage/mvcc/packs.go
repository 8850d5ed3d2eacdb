package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/storage/pointread"
)

// Restless begins the keys of metadata that is rewritten all the time, and seldom read.
const Restless = 'p'

// Packs are unpacked once they have taken this share of a memtable.
const packsPerMemTable = 16

// packs keep restless metadata from costing an insert into the memtable for each change.
// Among thousands of ranges nearly every write comes with such a change.
//
// A step that changes restless keys writes all those changes as one entry, a pack. The
// packs, in order, override what is stored under the keys themselves. Now and then one step
// unpacks them: it writes the last change to each key, and deletes every pack.
//
// So a restless key is never written or read in any other way while there are packs.
// They belong to whoever holds writeBehind.committing.
type packs struct {
	// changes is what the packs in Pebble hold, which are numbered from 0 up to count.
	changes
	count        uint64
	key, encoded []byte  // scratch
	order        []int32 // scratch
}

func isRestless(stored []byte) bool {
	return len(stored) > 1 && stored[0] == metaPrefix && stored[1] == Restless
}

func (p *packs) keyOf(number uint64) []byte {
	p.key = binary.BigEndian.AppendUint64(append(p.key[:0], packPrefix), number)
	return p.key
}

// pack adds the restless ones among some changes to a batch, which must be committed next.
func (p *packs) pack(to *pebble.Batch, cs *changes) {
	p.encoded = p.encoded[:0]
	for i := range cs.list {
		c := &cs.list[i]
		if key := cs.key(c); isRestless(key) && cs.find(c.hash, key) == c {
			p.add(c.op, c.hash, key, cs.value(c))
			p.encoded = appendBytes(appendBytes(append(p.encoded, byte(c.op)), key), cs.value(c))
		}
	}
	if len(p.encoded) > 0 {
		_ = to.Set(p.keyOf(p.count), p.encoded, nil) // a batch in memory cannot fail
		p.count++
	}
}

// load takes up the packs that an earlier run has left.
func (p *packs) load(db *pebble.DB) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{packPrefix}, UpperBound: []byte{packPrefix + 1}})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
		d := decoder{rest: it.Value(), failed: !bytes.Equal(it.Key(), p.keyOf(p.count))}
		for d.more() {
			if op, key, value := op(d.number()), d.bytes(), d.bytes(); op <= opDelete && isRestless(key) {
				p.add(op, pointread.Hash(key), key, value)
			} else {
				d.fail()
			}
		}
		if d.failed {
			return errors.Join(fmt.Errorf("%w: pack %d of the metadata", ErrCorrupt, p.count), it.Close())
		}
		p.count++
	}
	return it.Close()
}

// unpackAll puts every change to restless metadata that was committed before the call under its own key.
func (e *Engine) unpackAll() error {
	if err := e.drain(); err != nil {
		return err
	}
	e.behind.committing.Lock()
	defer e.behind.committing.Unlock()
	return e.unpackBeyond(0)
}

// unpackBeyond unpacks if the packs hold more than so many bytes.
func (e *Engine) unpackBeyond(size int) error {
	p := &e.packs
	if p.size() <= size {
		return nil
	}
	b := e.db.NewBatch()
	defer b.Close()
	p.order = p.writeSorted(b, p.order, func([]byte) bool { return false })
	for number := range p.count {
		_ = b.Delete(p.keyOf(number), nil)
	}
	p.reset(4 * e.opts.packBytes())
	p.count = 0
	return e.commit(b, pebble.NoSync)
}

func (o Options) packBytes() int { return int(o.MemTableBytes / packsPerMemTable) }
