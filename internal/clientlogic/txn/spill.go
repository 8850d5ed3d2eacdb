package txn

import (
	"crypto/sha256"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
)

// A key that has no room for more request IDs answers a write with Error_SPILL. Its caller then makes the
// same change as a transaction, whose ID lies just after the key, where ranges can split (R32).

const hashSize = 16

// MaxPrefix is how much of a key is sure to begin a request ID that a client makes up for it. A certificate's longer prefix would not cover that.
const MaxPrefix = maxRequestIDSize - 1 - 2*hashSize

// SpillID returns the request ID of the transaction that stands for a write. It is stored, so it must never change.
func SpillID(key, requestID []byte) []byte {
	hash := sha256.Sum256(fmt.Appendf(nil, "%d %s%s", len(key), key, requestID))
	return fmt.Appendf(nil, "%s\x00%x", key[:min(len(key), MaxPrefix)], hash[:hashSize])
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
	step := &seampb.Step{Kind: stepKinds[m.Kind], Key: w.Key, Value: m.Value, Delta: m.Delta, WantValue: w.WantPrevious}
	if m.Kind == seampb.Mutation_ADD {
		step.Floor, step.WantValue = m.Floor, true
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

// SpillResponse returns what the write would have been answered, given the result of its transaction.
func SpillResponse(w *seampb.Write, result *seampb.TxnResult) (*seampb.Response, error) {
	resp := &seampb.Response{Timestamp: result.Timestamp}
	switch d := result.Decline; d.GetReason() {
	case seampb.Decline_UNSPECIFIED:
		for b := result.Branch; b != nil; b = b.Steps[0].Nested {
			if resp.Item, resp.Total = b.Steps[0].Before, b.Steps[0].Total; !b.Succeeded {
				resp.Skipped++
			}
		}
	case seampb.Decline_BELOW_FLOOR:
		resp.Item, resp.Total, resp.Skipped, resp.BelowFloor = d.Before, d.Counter, d.Depth, true
	case seampb.Decline_OVERFLOW:
		return nil, invalid("adding to %d overflows 64 bits", d.Counter)
	case seampb.Decline_ABSENT:
		return nil, invalid("the key has no value to write again")
	case seampb.Decline_NOT_A_COUNTER:
		return nil, invalid("cannot add: the value %.32q is not a decimal number of 64 bits", d.Before.GetValue())
	default:
		return nil, invalid("the write and the key's value are together too large for a transaction")
	}
	if resp.Item != nil && !w.WantPrevious {
		resp.Item = metadataOf(resp.Item)
	}
	return resp, nil
}
