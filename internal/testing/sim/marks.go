package sim

import (
	"slices"
	"sync/atomic"

	"github.com/seamkv/seam/internal/kv/storeenv"
)

// A process has words of its own, so that a rehearsal's twin shares none with its original.

var _ storeenv.Marks = syncCounterOf{}

func (w syncCounterOf) FindMark(value uint64) *atomic.Uint64 {
	if !slices.ContainsFunc(w.p.earlierMarks, func(word *atomic.Uint64) bool { return word.Load() == value }) {
		return nil
	}
	word := w.addMark()
	word.Store(value)
	return word
}

func (w syncCounterOf) NewMark() *atomic.Uint64 {
	w.p.earlierMarks = nil
	return w.addMark()
}

func (w syncCounterOf) addMark() *atomic.Uint64 {
	word := new(atomic.Uint64)
	if w.p.alive() {
		w.p.node.marks = append(w.p.node.marks, word)
	}
	return word
}

// FreeMark leaves the value, as the file does until the word is used again.
func (syncCounterOf) FreeMark(*atomic.Uint64) {}
