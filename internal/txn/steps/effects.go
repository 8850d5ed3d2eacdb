package steps

import "iter"

// An Effect is what a transaction did to a key or a span that it names. Its record lists them.
type Effect struct {
	Extent
	Did Action
	// Grant is that of the lock under which it Added.
	Grant int64
}

// Action is that of an effect.
type Action uint8

const (
	// Named means that the transaction left the keys as they were.
	Named Action = iota
	// Wrote means that it gave the key a version.
	Wrote
	// Deleted means that it left the keys with no value.
	Deleted
	// Added means that it added to the key under an add lock.
	Added
)

// ReceiptBytes is what the Grant of an effect takes.
const ReceiptBytes = 8

// AppendEffect adds one to a list.
func AppendEffect(list []byte, e Effect) []byte {
	if list = append(appendExtent(list, e.Extent), byte(e.Did)); e.Did == Added {
		return appendTime(list, e.Grant)
	}
	return list
}

// Effects yields those in a list.
func Effects(list []byte) iter.Seq[Effect] {
	return func(yield func(Effect) bool) {
		var e Effect
		for r := (&reader{list: list}); r.more(); {
			e.Key, e.End, r.at = extentAt(list, r.at)
			did, at := numberAt(list, r.at)
			if e.Did, e.Grant, r.at = Action(did), 0, at; e.Did == Added {
				e.Grant, r.at = timeAt(list, at)
			}
			if r.failed() || !yield(e) {
				return
			}
		}
	}
}
