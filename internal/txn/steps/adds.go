package steps

import "encoding/binary"

// An add lock lets its holder add to a counter of which it learns nothing, so many sessions may have one at once (R60).

const (
	// Roomy bounds the counters that get add locks, and their floors. NoFloor is beneath all that adds can make of those.
	Roomy   = 1 << 60
	NoFloor = -2 * Roomy
	// MostAdded bounds what the adds under one lock come to, and MostHolders the locks on one key. So no sum overflows.
	MostAdded   = 1 << 52
	MostHolders = Roomy / MostAdded
)

// Escrow is what an add lock asks for, or has (R61).
type Escrow struct {
	// Allowance is how far the holder may take the counter down. It is negative if the holder must first raise it.
	Allowance int64
	// Floor is the highest of the holder's, or NoFloor.
	Floor int64
	// Need is the part of the Allowance that is asked for even if little is left. A lock that is held has none.
	Need int64
	// Sequencer dates the holder's adds. Only locks that name the same one may share a key (R71).
	Sequencer uint64
}

func (e Escrow) valid() bool {
	return -4*Roomy <= e.Allowance && e.Allowance <= MostAdded && 0 <= e.Need && e.Need <= MostAdded && NoFloor <= e.Floor && e.Floor <= Roomy
}

func appendEscrow(list []byte, e Escrow) []byte {
	list = binary.AppendUvarint(binary.AppendVarint(list, e.Allowance), uint64(e.Need))
	list = binary.LittleEndian.AppendUint64(list, e.Sequencer)
	if e.Floor == NoFloor {
		return append(list, 0)
	}
	return binary.AppendVarint(append(list, 1), e.Floor)
}

func (e *Escrow) readAt(list []byte, at int) (next int) {
	allowance, at := numberAt(list, at)
	need, at := numberAt(list, at)
	sequencer, at := timeAt(list, at)
	hasFloor, at := numberAt(list, at)
	if e.Allowance, e.Need, e.Sequencer, e.Floor = signed(allowance), int64(need), uint64(sequencer), NoFloor; hasFloor == 0 {
		return at
	}
	floor, at := numberAt(list, at)
	e.Floor = signed(floor)
	return at
}

// A DeferredAdd has applied, and is no version yet (R62). It is what one lock's holder added at one timestamp.
type DeferredAdd struct {
	Key []byte
	// Grant is that of its lock, and so its receipt.
	Timestamp, Grant int64
	Delta, Writes    int64
}

// AppendDeferred appends a whole list, in which a key's adds are together.
func AppendDeferred(list []byte, adds []DeferredAdd) []byte {
	for i := range adds {
		a, key := &adds[i], adds[i].Key
		if i > 0 && string(key) == string(adds[i-1].Key) {
			key = nil
		}
		list = binary.AppendUvarint(appendTime(appendBytes(list, key), a.Timestamp), uint64(a.Timestamp-a.Grant))
		list = binary.AppendUvarint(binary.AppendVarint(list, a.Delta), uint64(a.Writes))
	}
	return list
}

// ReadDeferred appends the adds in such a list, and reports whether it is well formed.
func ReadDeferred(adds []DeferredAdd, list []byte) (_ []DeferredAdd, ok bool) {
	var a DeferredAdd
	for next := 0; next < len(list); adds = append(adds, a) {
		key, at := bytesAt(list, next)
		if len(key) > 0 {
			a.Key = key
		}
		a.Timestamp, at = timeAt(list, at)
		sinceGrant, at := numberAt(list, at)
		delta, at := numberAt(list, at)
		writes, at := numberAt(list, at)
		a.Grant, a.Delta, a.Writes, next = a.Timestamp-int64(sinceGrant), signed(delta), int64(writes), at
		if next == malformed || a.Key == nil {
			return nil, false
		}
	}
	return adds, true
}
