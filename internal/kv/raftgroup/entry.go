package raftgroup

import (
	"errors"

	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The first byte of an entry names its format. An entry with no bytes begins a term.
const (
	writesTag = 1
	changeTag = 2
	// checkedChangeTag is for a change and its checksum. Before version.Strict every change had changeTag.
	checkedChangeTag = 4
)

var errUnknownFormat = errors.New("unknown format of entry")

// Entry is a log entry. It has a change, an encoded wire.Writes, or neither.
type Entry struct {
	rangestate.Position
	Change *wire.Change
	Writes []byte
	size   int
}

func newEntry(at rangestate.Position, data []byte, change *wire.Change) Entry {
	return Entry{Position: at, Change: change, Writes: PlainWrites(data), size: sizeOf(data)}
}

// sizeOf is what an entry would take if it were not compressed. Limits on the work of applying go by that.
func sizeOf(entry []byte) int { return len(entry) + wire.Saved(PlainWrites(entry)) }

// ReadEntry decodes an entry of any replica's log, and reports whether it is sound.
func ReadEntry(at rangestate.Position, data []byte) (Entry, bool) {
	change, err := ChangeIn(data)
	return newEntry(at, data, change), err == nil && !altered(data)
}

// ChangeIn returns the change in an entry, or nil if it holds none.
func ChangeIn(entry []byte) (*wire.Change, error) {
	if len(entry) == 0 || entry[0] == writesTag {
		return nil, nil
	}
	body, err := changeBody(entry)
	if err != nil {
		return nil, err
	}
	change := &wire.Change{}
	if err := change.UnmarshalVT(body); err != nil {
		return nil, err
	}
	if !change.WellFormed() {
		return nil, errors.New("a change that this version of Seam does not know")
	}
	return change, nil
}
