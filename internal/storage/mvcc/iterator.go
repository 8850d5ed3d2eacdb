package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/storage/buffer"
	"github.com/seamkv/seam/internal/storage/valuefile"
)

// entries is an iterator, one of Pebble's, or a pointread.Merge.
type entries interface {
	SeekGE(stored []byte) bool
	Next() bool
	Key() []byte
	ValueAndErr() ([]byte, error)
	Error() error
}

// iterator walks forward through what was committed at one moment: the tables, with the buffers laid over them.
type iterator struct {
	pebble *pebble.Iterator
	// tables is that, or what reads the same tables faster.
	tables       entries
	lower, upper []byte
	// layers is newest first, and tablesKey is nil at the tables' end.
	layers    []buffer.Cursor
	tablesKey []byte

	// key is nil unless it is on an entry, which is from that layer, or from the tables if there is no such layer.
	key    []byte
	layer  int
	passed int // the layers' items

	// hold keeps the value files that the tables point to. values is nil until one is read, and err is set once that has failed.
	files  *valuefile.Files
	hold   *valuefile.Hold
	values *valuefile.Reader
	err    error
}

// iterate opens an iterator over all that is committed between two stored keys,
// and over some further changes, which may be nil.
func (e *Engine) iterate(lower, upper []byte, further *buffer.Changes, filters ...pebble.BlockPropertyFilter) (it *iterator, err error) {
	it = &iterator{lower: lower, upper: upper, files: e.values}
	// The tables must have every buffer that is gone, and nothing from after the moment.
	for {
		buffers := e.behind.list.Load()
		it.hold = e.values.Hold()
		if it.pebble, err = e.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper, PointKeyFilters: filters}); err != nil {
			it.hold.Release()
			return nil, err
		}
		if e.values.IsCurrent(it.hold) {
			if it.layers = e.behind.pinAll(buffers, upper); it.layers != nil {
				break
			}
		}
		it.hold.Release()
		_ = it.pebble.Close() // it has read nothing
	}
	if it.tables = it.pebble; further != nil {
		it.lay(further)
	}
	if err = e.failure.Incomplete(); err != nil {
		_ = it.Close()
		return nil, err
	}
	return it, nil
}

// lay puts the changes that are within the bounds on top.
func (it *iterator) lay(cs *buffer.Changes) {
	if slices.ContainsFunc(cs.List, func(c buffer.Change) bool { return it.concerns(cs, &c) }) {
		it.layers = slices.Insert(it.layers, 0, it.bufferOf(cs).Cursor(it.upper))
	}
}

func (it *iterator) concerns(cs *buffer.Changes, c *buffer.Change) bool {
	key := cs.Key(c)
	return c.Op.Clears() || bytes.Compare(key, it.lower) >= 0 && bytes.Compare(key, it.upper) < 0
}

// bufferOf returns a buffer with the changes that are within the bounds.
func (it *iterator) bufferOf(cs *buffer.Changes) *buffer.Buffer {
	var within []*buffer.Change
	size := 0
	for i := range cs.List {
		if c := &cs.List[i]; it.concerns(cs, c) {
			within, size = append(within, c), size+buffer.ItemHeader+len(cs.Key(c))+len(cs.Value(c))
		}
	}
	b := buffer.New(size, len(within))
	for _, c := range within {
		addItem(b, c.Op, c.Hash, cs.Key(c), cs.Value(c))
	}
	b.Publish()
	return b
}

func (it *iterator) Close() error {
	unpinAll(it.layers)
	if it.values != nil {
		it.values.Close()
	}
	it.hold.Release()
	it.layers, it.key, it.values, it.hold = nil, nil, nil, nil
	return cmp.Or(it.pebble.Close(), it.err)
}

func unpinAll(layers []buffer.Cursor) {
	for i := range layers {
		layers[i].Unpin()
	}
}

func (it *iterator) Valid() bool  { return it.key != nil }
func (it *iterator) Error() error { return cmp.Or(it.err, it.tables.Error()) }

// Key and the value are valid until the next move.
func (it *iterator) Key() []byte { return it.key }

func (it *iterator) ValueAndErr() ([]byte, error) {
	value, err := it.inPlace()
	if p, ok := pointerIn(it.key, value); ok {
		return it.follow(it.key, p)
	}
	return value, err
}

// follow reads the value of an entry that the iterator is on or has passed. It is valid until the next.
func (it *iterator) follow(stored []byte, p valuefile.Pointer) ([]byte, error) {
	if it.values == nil {
		it.values = it.files.NewReader()
	}
	value, err := it.values.Value(stored, p)
	if err != nil {
		it.err = err
	}
	return value, err
}

// inPlace is the value or its pointer.
func (it *iterator) inPlace() ([]byte, error) {
	if it.layer < len(it.layers) {
		return it.layers[it.layer].Current().Value(), nil
	}
	return it.tables.ValueAndErr()
}

// sizes returns that of the value, and that of what the tables have for it. The value is apart if it is in a value file,
// or is in a buffer and large enough for one. It reads no value file, and leaves its error to Error.
func (it *iterator) sizes(apartFrom int) (whole, inPlace int, apart bool) {
	value, _ := it.inPlace()
	if p, ok := pointerIn(it.key, value); ok {
		return int(p.Size), len(value), true
	}
	return len(value), len(value), it.layer < len(it.layers) && len(value) >= apartFrom
}

func (it *iterator) size() int {
	whole, _, _ := it.sizes(0)
	return whole
}

// outline returns what can be told of a version without a value file: its timestamp, whether it is live, and its value's size.
func (it *iterator) outline() (v Version, valueSize int, err error) {
	value, err := it.inPlace()
	if p, ok := pointerIn(it.key, value); ok {
		return Version{Timestamp: timestampOf(it.key), Count: 1}, int(p.Size) - int(p.Note), nil
	} else if err == nil {
		v, err = decodeVersion(timestampOf(it.key), value)
	}
	return v, len(v.Value), err
}

// Value leaves its error to Error.
func (it *iterator) Value() []byte {
	value, _ := it.ValueAndErr()
	return value
}

func (it *iterator) First() bool { return it.SeekGE(it.lower) }

func (it *iterator) SeekGE(stored []byte) bool {
	if bytes.Compare(stored, it.lower) < 0 {
		stored = it.lower
	}
	it.seekFrom(0, stored)
	return it.settle()
}

func (it *iterator) Next() bool {
	if it.key == nil {
		return false
	}
	it.pass()
	return it.settle()
}

// Last moves to the last entry.
func (it *iterator) Last() bool {
	for before := it.upper; ; {
		var last []byte
		if it.pebble.SeekLT(before) {
			last = it.pebble.Key()
		}
		for i := range it.layers {
			if key := it.layers[i].KeyBefore(before); bytes.Compare(key, last) > 0 {
				last = key
			}
		}
		if it.key = nil; bytes.Compare(last, it.lower) < 0 || it.pebble.Error() != nil {
			return false
		}
		before = bytes.Clone(last)
		it.seekFrom(0, before)
		if !it.pickFirst() {
			return false
		} else if _, cleared := it.clearedAbove(); !cleared && it.isSet() {
			return true
		}
	}
}

// seekFrom moves the tables, and the layers from one on.
func (it *iterator) seekFrom(layer int, stored []byte) {
	for i := layer; i < len(it.layers); i++ {
		it.layers[i].Seek(stored)
	}
	it.tablesMoved(bytes.Compare(stored, it.upper) < 0 && it.tables.SeekGE(stored))
}

func (it *iterator) tablesMoved(ok bool) {
	if it.tablesKey = nil; ok {
		it.tablesKey = it.tables.Key()
	}
}

// pickFirst takes the first key that any has, from the newest that has it.
func (it *iterator) pickFirst() bool {
	if it.key, it.layer = it.tablesKey, len(it.layers); it.key == nil && it.Error() != nil {
		return false
	}
	for i := len(it.layers) - 1; i >= 0; i-- {
		if key := it.layers[i].Key; key != nil && (it.key == nil || bytes.Compare(key, it.key) <= 0) {
			it.key, it.layer = key, i
		}
	}
	return it.key != nil
}

func (it *iterator) isSet() bool { return it.layer == len(it.layers) || it.layers[it.layer].Sets() }

// clearedAbove returns a newer layer that has cleared the key.
func (it *iterator) clearedAbove() (layer int, ok bool) {
	for i := range it.layer {
		if marks := it.layers[i].Cleared(); len(marks) > 0 && marks.At(it.key) > 0 {
			return i, true
		}
	}
	return 0, false
}

// pass moves on all that are on the key.
func (it *iterator) pass() {
	for i := it.layer; i < len(it.layers); i++ {
		if c := &it.layers[i]; i == it.layer || bytes.Equal(c.Key, it.key) {
			c.Step()
			it.passed++
		}
	}
	if it.layer == len(it.layers) || bytes.Equal(it.tablesKey, it.key) {
		it.tablesMoved(it.tables.Next())
	}
}

// settle goes on to an entry that nothing deletes.
func (it *iterator) settle() bool {
	for it.pickFirst() {
		if layer, cleared := it.clearedAbove(); cleared {
			it.seekFrom(layer+1, it.layers[layer].Cleared().Until(it.key))
		} else if it.isSet() {
			return true
		} else {
			it.pass()
		}
	}
	return false
}

// each calls fn for every entry, until that fails, and closes the iterator.
func (it *iterator) each(fn func(stored, value []byte) error) (err error) {
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		err = fn(it.Key(), it.Value())
	}
	return errors.Join(err, it.Close())
}
