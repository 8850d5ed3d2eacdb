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

// Fleeting begins the keys of restless metadata that is soon deleted. If it is deleted
// while it is still in the packs, neither change costs an insert.
const Fleeting = 'h'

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
	// unpacked has every fleeting key that may be stored under its own name.
	unpacked map[string]bool
}

func isRestless(stored []byte) bool {
	return len(stored) > 1 && stored[0] == metaPrefix && (stored[1] == Restless || stored[1] == Fleeting)
}

// take adds a change, unless it deletes a fleeting key that Pebble has never been given.
func (p *packs) take(op op, hash uint64, key, value []byte) bool {
	earlier := p.find(hash, key)
	if earlier != nil {
		earlier.superseded = true
	} else if op == opDelete && key[1] == Fleeting && !p.unpacked[string(key)] {
		return false
	}
	p.add(op, hash, key, value)
	return true
}

// needless is asked about each change as it is unpacked.
func (p *packs) needless(c *change) bool {
	key := p.changes.key(c)
	switch {
	case c.superseded, key[1] != Fleeting:
		return c.superseded
	case c.op == opSet:
		p.unpacked[string(key)] = true
		return false
	}
	stored := p.unpacked[string(key)]
	delete(p.unpacked, string(key))
	return !stored
}

// expect takes metadata that is about to be stored without passing through the packs.
func (p *packs) expect(meta []MetaWrite) {
	for _, m := range meta {
		if m.Value != nil && m.Key[0] == Fleeting {
			p.unpacked[string(appendMetaKey(nil, m.Key))] = true
		}
	}
}

func (p *packs) loadUnpacked(db *pebble.DB) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{metaPrefix, Fleeting}, UpperBound: []byte{metaPrefix, Fleeting + 1}})
	if err != nil {
		return err
	}
	p.unpacked = map[string]bool{}
	for ok := it.First(); ok; ok = it.Next() {
		p.unpacked[string(it.Key())] = true
	}
	return it.Close()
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
		if key := cs.key(c); isRestless(key) && cs.find(c.hash, key) == c && p.take(c.op, c.hash, key, cs.value(c)) {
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
	if err := p.loadUnpacked(db); err != nil {
		return err
	}
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{packPrefix}, UpperBound: []byte{packPrefix + 1}})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
		d := decoder{rest: it.Value(), failed: !bytes.Equal(it.Key(), p.keyOf(p.count))}
		for d.more() {
			if op, key, value := op(d.number()), d.bytes(), d.bytes(); op <= opDelete && isRestless(key) {
				p.take(op, pointread.Hash(key), key, value)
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
	p.order = p.writeSorted(b, p.order, p.needless)
	for number := range p.count {
		_ = b.Delete(p.keyOf(number), nil)
	}
	p.reset(4 * e.opts.packBytes())
	p.count = 0
	return e.commit(b, pebble.NoSync)
}

func (o Options) packBytes() int { return int(o.MemTableBytes / packsPerMemTable) }
