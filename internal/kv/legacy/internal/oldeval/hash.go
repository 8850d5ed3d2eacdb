package oldeval

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// hasher hashes a sequence of fields. Its sums are stored and compared between
// nodes, so they must never change.
type hasher struct{ sum uint64 }

func (h *hasher) numbers(ns ...int64) {
	for _, n := range ns {
		var pair [16]byte
		binary.LittleEndian.PutUint64(pair[:], h.sum)
		binary.LittleEndian.PutUint64(pair[8:], uint64(n))
		h.sum = xxhash.Sum64(pair[:])
	}
}

func (h *hasher) bytes(b []byte) { h.numbers(int64(xxhash.Sum64(b))) }

func (h *hasher) flag(set bool) {
	if set {
		h.numbers(1)
	} else {
		h.numbers(0)
	}
}
