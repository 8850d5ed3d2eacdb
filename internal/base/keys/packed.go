package keys

import (
	"bytes"
	"encoding/binary"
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
	lo, hi := 0, len(p.heads)
	switch bytes.Compare(key[:min(len(key), len(p.common))], p.common) {
	case -1:
		return lo
	case 1:
		return hi - 1
	}
	for sought := Head(key[len(p.common):]); hi-lo > 1; {
		mid := (lo + hi) / 2
		before := p.heads[mid] < sought
		if p.heads[mid] == sought {
			order := bytes.Compare(p.at(mid), key)
			before = order < 0 || order == 0 && !strict
		}
		if before {
			lo = mid
		} else {
			hi = mid
		}
	}
	return lo
}
