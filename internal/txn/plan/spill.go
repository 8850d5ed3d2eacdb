package plan

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
)

// A key that has no room for more request IDs answers a write with Error_SPILL. Its caller then makes the
// same change as a transaction, whose ID lies just after the key, where ranges can split (R32).

const hashSize = 16

// MaxPrefix is how much of a key is sure to begin a request ID that a client makes up for it. A certificate's longer prefix would not cover that.
const MaxPrefix = seampb.MaxRequestIDSize - 1 - 2*hashSize

// SpillID returns the request ID of the transaction that stands for a write. It is stored, so it must never change.
func SpillID(key, requestID []byte) []byte {
	hash := sha256.Sum256(fmt.Appendf(nil, "%d %s%s", len(key), key, requestID))
	return fmt.Appendf(nil, "%s\x00%x", key[:min(len(key), MaxPrefix)], hash[:hashSize])
}

// isSpill reports whether a transaction stands for a write, by the form of its request ID.
func (p *Plan) isSpill() bool {
	if len(p.Legs) == 0 {
		return false
	}
	key := p.Legs[0].Key
	hash, ok := bytes.CutPrefix(p.Txn.RequestId, key[:min(len(key), MaxPrefix)])
	return ok && len(hash) == 1+2*hashSize && hash[0] == 0
}

var stepKinds = map[seampb.Mutation_Kind]seampb.Step_Kind{
	seampb.Mutation_NONE: seampb.Step_READ, seampb.Mutation_PUT: seampb.Step_PUT, seampb.Mutation_DELETE: seampb.Step_DELETE,
	seampb.Mutation_ADD: seampb.Step_ADD, seampb.Mutation_TOUCH: seampb.Step_TOUCH,
}

// Spill returns the transaction that stands for a write to one key. It shares the write's memory.
func Spill(w *seampb.Write) *seampb.Txn {
	t := blockOf(w, w.Mutation)
	t.RequestId, t.Date = SpillID(w.Key, w.RequestId), w.Date
	return t
}

// blockOf nests each mutation of a chain in the one before. Every branch has one step.
func blockOf(w *seampb.Write, m *seampb.Mutation) *seampb.Txn {
	step := &seampb.Step{Kind: stepKinds[m.Kind], Key: w.Key, Value: m.Value, Delta: m.Delta, WantValue: w.WantPrevious, Creates: m.Creates}
	if m.Kind == seampb.Mutation_ADD {
		step.Floor, step.Ceiling, step.WantValue = m.Floor, m.Ceiling, true
	}
	t := &seampb.Txn{Then: []*seampb.Step{step}}
	for _, c := range m.Conditions {
		t.Checks = append(t.Checks, &seampb.Check{Key: w.Key, Condition: c})
	}
	switch {
	case len(t.Checks) == 0:
	case m.Otherwise == nil:
		t.Otherwise = []*seampb.Step{{Kind: seampb.Step_READ, Key: w.Key, WantValue: w.WantPrevious}}
	default:
		t.Otherwise = []*seampb.Step{{Kind: seampb.Step_NESTED, Nested: blockOf(w, m.Otherwise)}}
	}
	return t
}

// CheckSpill refuses a write that is too large for a transaction. So one that is taken before its key spills is also taken afterwards.
func CheckSpill(w *seampb.Write) error {
	const small, partBytes = 512 << 10, 64
	parts := 1
	for m := w.Mutation; m != nil; m = m.Otherwise {
		if parts += 1 + len(m.Conditions); parts > maxParts+seampb.MaxChain+1 {
			return nil // its range will say why it is invalid
		}
	}
	if w.SizeVT()+parts*(len(w.Key)+partBytes) <= small {
		return nil
	} else if err := new(Plan).Make(Spill(w)); err != nil {
		return fmt.Errorf("a write with a request ID must fit in a transaction: %w", err)
	}
	return nil
}

// SpillResponse returns what the write's range would have answered, given the result of its transaction.
func SpillResponse(w *seampb.Write, result *seampb.TxnResult) *seampb.Response {
	resp := &seampb.Response{Timestamp: result.Timestamp}
	if d := result.Decline; d == nil {
		for b := result.Branch; b != nil; b = b.Steps[0].Nested {
			if resp.Item, resp.Total = b.Steps[0].Before, b.Steps[0].Total; !b.Succeeded {
				resp.Skipped++
			}
			resp.RanOtherwise = b.Succeeded && resp.Skipped > 0
		}
	} else if resp.RanOtherwise = d.Depth > 0; d.Reason == seampb.Decline_BELOW_FLOOR || d.Reason == seampb.Decline_ABOVE_CEILING {
		resp.Item, resp.Total, resp.Skipped = d.Before, d.Counter, d.Depth
		resp.BelowFloor, resp.AboveCeiling = d.Reason == seampb.Decline_BELOW_FLOOR, d.Reason == seampb.Decline_ABOVE_CEILING
	} else if d.Reason == seampb.Decline_APPEND_ONLY {
		resp.Error = seampb.DeclinedPut(w.Key)
	} else {
		m := w.Mutation
		for range d.Depth {
			m = m.GetOtherwise()
		}
		resp.Error = seampb.Declined(d.Reason, d.Before.GetValue(), d.Counter, m.GetDelta())
	}
	if resp.Item != nil && !w.WantPrevious {
		resp.Item = metadataOf(resp.Item)
	}
	return resp
}
