package locks

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A filter spares most keys a search of each other session's records. It has two bits for each of a record's keys.
type filter []uint64

// Hash is for Record.MayHave.
func Hash(key []byte) uint64 { return xxhash.Sum64(key) }

// newFilter uses some room if that is enough.
func newFilter(room []uint64, keys int) filter {
	const keysPerWord = 4
	if keys <= keysPerWord*len(room) {
		return room
	}
	return make(filter, 1<<bits.Len(uint(keys/keysPerWord)))
}

func (f filter) place(hash uint64) (word *uint64, bits uint64) {
	return &f[hash>>32&uint64(len(f)-1)], 1<<(hash&63) | 1<<(hash>>6&63)
}

func (f filter) add(key []byte) {
	word, bits := f.place(Hash(key))
	*word |= bits
}

// MayHave reports whether the record may have a lock on the key with a hash, or an add to it.
func (r *Record) MayHave(hash uint64) bool {
	if r.filter == nil {
		return r.Len() > 0
	}
	word, bits := r.filter.place(hash)
	return *word&bits == bits
}
