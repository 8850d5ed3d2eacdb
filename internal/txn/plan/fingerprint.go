package plan

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
)

// fingerprint hashes the request ID, the transaction and its legs. A record is given only to a transaction with the same,
// and no other legs can be found that have it (R32). It is stored, so it does not rest on a protobuf encoding, which may change.
func (p *Plan) fingerprint() uint64 {
	id := p.Txn.RequestId
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 256), digestOf(p.Txn))
	b = append(binary.AppendUvarint(b, uint64(len(id))), id...)
	for i := range p.Legs {
		l := &p.Legs[i]
		if b = append(binary.AppendUvarint(b, uint64(len(l.Key))), l.Key...); l.IsSpan() {
			b = append(binary.AppendUvarint(b, uint64(len(l.End))+1), l.End...)
		} else {
			b = append(b, 0)
		}
	}
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}

// digestOf hashes what a transaction asks for.
func digestOf(t *seampb.Txn) uint64 {
	var scratch [256]byte
	b := appendNumbers(scratch[:0], int64(len(t.Checks)), int64(len(t.Then)))
	for _, c := range t.Checks {
		b = appendExtent(b, c.Key, c.End)
		b = appendNumbers(b, int64(c.Condition.Target), int64(c.Condition.Relation), c.Condition.Number, hashOf(c.Condition.Value))
	}
	for _, steps := range [...][]*seampb.Step{t.Then, t.Otherwise} {
		for _, s := range steps {
			// What later versions added to a step counts only if it is used, so older records still match.
			options := flag(s.WantValue) | flag(s.MustExist)<<1 | int64(len(s.Placeholders))<<2 | flag(s.Ceiling != nil)<<32 | flag(s.Wide != nil)<<33
			b = appendNumbers(appendExtent(b, s.Key, s.End), int64(s.Kind), s.Delta, flag(s.Floor != nil), s.GetFloor(), options, hashOf(s.Value))
			if s.Ceiling != nil {
				b = appendNumbers(b, *s.Ceiling)
			}
			if w := s.Wide; w != nil {
				b = appendNumbers(b, int64(xxhash.Sum64String(w.Delta+" "+w.Floor+" "+w.Ceiling)))
			}
			for _, h := range s.Placeholders {
				b = appendNumbers(b, int64(h.GetKind())|flag(h.GetInKey())<<8, int64(h.GetOffset()), hashOf(h.GetKey()))
			}
			if s.Kind == seampb.Step_NESTED {
				b = appendNumbers(b, int64(digestOf(s.Nested)))
			}
		}
	}
	return xxhash.Sum64(b)
}

func appendExtent(b, key, end []byte) []byte {
	if b = appendNumbers(b, hashOf(key), flag(end != nil)); end != nil {
		b = appendNumbers(b, hashOf(end))
	}
	return b
}

func appendNumbers(b []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		b = binary.AppendVarint(b, n)
	}
	return b
}

func hashOf(b []byte) int64 { return int64(xxhash.Sum64(b)) }

func flag(set bool) int64 {
	if set {
		return 1
	}
	return 0
}
