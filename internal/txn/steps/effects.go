package steps

import "iter"

// An Effect is what a transaction did to a key or a span that it names. Its record lists them.
type Effect struct {
	Extent
	Did Action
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
)

// AppendEffect adds one to a list.
func AppendEffect(list []byte, e Effect) []byte {
	return append(appendExtent(list, e.Extent), byte(e.Did))
}

// Effects yields those in a list.
func Effects(list []byte) iter.Seq[Effect] {
	return func(yield func(Effect) bool) {
		var e Effect
		for r := (&reader{list: list}); r.more(); {
			r.extent(&e.Extent)
			if e.Did = Action(r.number()); r.failed || !yield(e) {
				return
			}
		}
	}
}
