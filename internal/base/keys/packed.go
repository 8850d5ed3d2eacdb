package keys

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// packedKeys is a sorted list of keys.
//
// Neighboring keys begin alike, and nearly always differ within the next eight bytes. So a
// search looks through those alone, which take a few cache lines, and at whole keys only in a tie.
type packedKeys struct {
	// common begins every key but the first, and heads has what follows it in each.
	common  []byte
	heads   []uint64
	bytes   []byte
	offsets []uint32 // one more than there are keys
}

func pack(n int, key func(int) []byte) packedKeys {
	p := packedKeys{offsets: make([]uint32, n+1), heads: make([]uint64, n)}
	for i := range n {
		p.offsets[i+1] = p.offsets[i] + uint32(len(key(i)))
	}
	p.bytes = make([]byte, p.offsets[n])
	for i := range n {
		copy(p.at(i), key(i))
	}
	p.common = CommonPrefix(p.at(min(1, n-1)), p.at(n-1))
	for i := 1; i < n; i++ {
		p.heads[i] = Head(p.at(i)[len(p.common):])
	}
	return p
}

// CommonPrefix returns as much of a as b begins with.
func CommonPrefix(a, b []byte) []byte {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return a[:n]
}

// Head returns the first eight bytes, padded with zeros. A lower head means a lower key.
func Head(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var h uint64
	for i, b := range key {
		h |= uint64(b) << (56 - 8*i)
	}
	return h
}

func (p *packedKeys) at(i int) []byte { return p.bytes[p.offsets[i]:p.offsets[i+1]] }

// floor finds the last key that is at most key, or before it if strict. The
// first key must be one.
func (p *packedKeys) floor(key []byte, strict bool) int {
	if !bytes.HasPrefix(key, p.common) {
		if bytes.Compare(key, p.common) < 0 {
			return 0
		}
		return len(p.heads) - 1
	}
	sought := Head(key[len(p.common):])
	hi := lastAtMost(p.heads, sought)
	if hi == 0 || p.heads[hi] != sought {
		return hi
	}
	lo := 0
	if sought > 0 {
		lo = lastAtMost(p.heads, sought-1)
	}
	for lo < hi {
		mid := (lo + hi + 1) / 2
		if order := bytes.Compare(p.at(mid), key); order < 0 || order == 0 && !strict {
			lo = mid
		} else {
			hi = mid - 1
		}
	}
	return lo
}

// lastAtMost takes the first head to be one. It does not branch on the heads, since half of such branches would be mispredicted.
func lastAtMost(heads []uint64, sought uint64) (i int) {
	for n := len(heads); n > 1; n -= n / 2 {
		_, above := bits.Sub64(sought, heads[i+n/2], 0)
		i += n / 2 & int(above-1)
	}
	return i
}
