package eval

import (
	"bytes"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/steps"
)

const (
	maxChain      = seampb.MaxChain
	maxConditions = seampb.MaxConditions
	// maxWriteBytes bounds the values and operands of a write: enough to swap
	// the largest value for another.
	maxWriteBytes    = 2 * keys.MaxValueSize
	maxRequestIDSize = seampb.MaxRequestIDSize
	// maxBound is the longest bound of a span, which may be just after a key.
	maxBound = keys.MaxKeySize + 1
	// maxBorn leaves room for timestamps to count on from any birth.
	maxBorn = steps.MaxTimestamp
)

func invalid(format string, args ...any) *seampb.Error {
	return &seampb.Error{Code: seampb.Error_INVALID_ARGUMENT, Message: fmt.Sprintf(format, args...)}
}

// Validate returns what is wrong with a request, or nil. Nothing else in this
// package may be given a request that it refused.
func Validate(r *seampb.Request) *seampb.Error {
	switch {
	case r == nil || r.Mixed():
	case r.Write != nil:
		return ValidateWrite(r.Write)
	case r.Read != nil:
		return validateRead(r.Read)
	case r.RangeOp != nil:
		return validateRangeOp(r.RangeOp)
	}
	return invalid("a request must hold exactly one write, read or range operation")
}

func validateKey(key []byte) *seampb.Error {
	switch {
	case len(key) == 0:
		return invalid("the key is empty")
	case len(key) > keys.MaxKeySize:
		return invalid("the key has %d bytes; the limit is %d", len(key), keys.MaxKeySize)
	}
	return nil
}

func validateSpan(start, end []byte) *seampb.Error {
	switch size := max(len(start), len(end)); {
	case size > maxBound:
		return invalid("a bound of the span has %d bytes; the limit is %d", size, maxBound)
	case len(end) > 0 && bytes.Compare(start, end) > 0:
		return invalid("the span is reversed: its start %q is after its end %q", start, end)
	}
	return nil
}

// ValidateWrite is Validate for a write alone.
func ValidateWrite(w *seampb.Write) *seampb.Error {
	if e := validateApplicable(w); e != nil || w.Kind() != seampb.LoadWrite {
		return e
	}
	return validateLoaded(w.Load)
}

// ValidateLogged is ValidateWrite for one in a log, which an earlier release may have let in. It may change the write.
//
// Commit ef3e152a took a load that also asked for a question, and applied it as a load. If that is no valid one, it now loads nothing.
func ValidateLogged(w *seampb.Write) *seampb.Error {
	if w.Asks && w.Load != nil {
		if w.Asks, w.RequestId, w.Date = false, nil, 0; validateLoad(w.Load) != nil {
			w.Load = &seampb.Load{Backup: w.Load.Backup}
		}
	}
	return validateApplicable(w)
}

// validateApplicable must never get stricter, or replicas would halt at entries that are in their logs already.
func validateApplicable(w *seampb.Write) *seampb.Error {
	m := w.Mutation
	switch kind := w.Kind(); {
	case m == nil && w.Step == nil:
		return invalid("the write has no mutation")
	case w.HasUnknownFields():
		return invalid("the write has fields that this version of Seam does not know")
	case len(w.RequestId) > maxRequestIDSize:
		return invalid("the request ID has %d bytes; the limit is %d", len(w.RequestId), maxRequestIDSize)
	case w.Born < 0 || w.Born > maxBorn:
		return invalid("the time of the write's birth, %d, is no timestamp", w.Born)
	case w.Date < 0 || w.Date > maxBorn || w.Date != 0 && len(w.RequestId) == 0 && !w.Asks:
		return invalid("a date must be a timestamp, and needs a request ID")
	case w.Subject != nil && !w.Asks:
		return invalid("only a question has a subject")
	case kind == seampb.MixedWrite:
		return invalid("a write is only one of a mutation, a question about a request ID, a load and a step of a session")
	case kind == seampb.StepWrite:
		return validateStep(w)
	case kind == seampb.QuestionWrite:
		return validateQuestion(w)
	case kind == seampb.LoadWrite:
		return validateLoad(w.Load)
	case len(w.RequestId) == 0 && (w.Nonce == 0 || w.Born == 0):
		return invalid("a write needs a request ID, or a nonce and the time of its birth")
	case m.Kind == seampb.Mutation_DELETE_SPAN && len(m.Conditions) == 0 && m.Otherwise == nil && len(m.Value) == 0 && m.Before == 0:
		return validateSpan(w.Key, m.End)
	}
	if err := validateKey(w.Key); err != nil {
		return err
	} else if m.Before != 0 && len(w.RequestId) > 0 {
		return invalid("a delete with a deadline takes no request ID")
	}
	return validateChain(m)
}

func validateChain(m *seampb.Mutation) *seampb.Error {
	var length, conditions, size int
	for ; m != nil; m = m.Otherwise {
		length, conditions, size = length+1, conditions+len(m.Conditions), size+len(m.Value)
		switch {
		case length > maxChain:
			return invalid("the write has more than %d alternatives", maxChain)
		case conditions > maxConditions:
			return invalid("the write has more than %d conditions", maxConditions)
		case m.Kind < seampb.Mutation_NONE || m.Kind > seampb.Mutation_TOUCH:
			return invalid("unknown kind of mutation %d", m.Kind)
		case m.Kind == seampb.Mutation_DELETE_SPAN:
			return invalid("a span delete takes no value, conditions or alternatives")
		case len(m.End) > 0:
			return invalid("only a span delete has an end")
		case (m.LeastVersion != 0 || m.Created != 0) && m.Kind != seampb.Mutation_PUT && m.Kind != seampb.Mutation_TOUCH:
			return invalid("only a put or a touch sets a version")
		case m.Before != 0 && (m.Kind != seampb.Mutation_DELETE || length > 1 || m.Otherwise != nil):
			return invalid("only a delete with no alternative has a deadline")
		case m.LeastVersion < 0 || m.LeastVersion > seampb.MaxLeastVersion || m.Created < 0:
			return invalid("the version %d or the time of creation %d is out of range", m.LeastVersion, m.Created)
		case len(m.Value) > keys.MaxValueSize:
			return invalid("the value has %d bytes; the limit is %d", len(m.Value), keys.MaxValueSize)
		}
		for _, c := range m.Conditions {
			if !c.Known() {
				return invalid("a condition is missing, or has an unknown target or relation")
			}
			size += len(c.Value)
		}
	}
	if size > maxWriteBytes {
		return invalid("the write's values have %d bytes in all; the limit is %d", size, maxWriteBytes)
	}
	return nil
}

func validateRead(r *seampb.Read) *seampb.Error {
	switch {
	case r.Mode < seampb.Read_CURRENT || r.Mode > seampb.Read_RECENT:
		return invalid("unknown mode of read %d", r.Mode)
	case r.Reverse && r.Shape != seampb.Read_SCAN && r.Shape != seampb.Read_KEYS:
		return invalid("only a scan of items or of keys can be reversed")
	case r.Shape == seampb.Read_CHANGES || r.Shape == seampb.Read_IDLE || r.Changes != nil:
		return validateChanges(r)
	case r.Shape < seampb.Read_GET || r.Shape > seampb.Read_BOUNDS:
		return invalid("unknown shape of read %d", r.Shape)
	case (r.Mode == seampb.Read_AT || r.IfUnchanged) && r.Timestamp < 0:
		return invalid("the timestamp %d is negative", r.Timestamp)
	case r.Fix != nil && (r.Mode != seampb.Read_CURRENT || r.Shape != seampb.Read_BOUNDS || r.Relay && r.Fix.Step != seampb.Fix_LOOK):
		return invalid("only a current read of bounds that is not relayed can fix a timestamp")
	case r.IfUnchanged && (r.Mode != seampb.Read_CURRENT || r.Shape == seampb.Read_BOUNDS || r.Relay):
		return invalid("only a current read of data that is not relayed can ask whether that has changed")
	case r.Settled && (r.Mode != seampb.Read_AT || r.Shape < seampb.Read_SCAN || r.Shape > seampb.Read_COUNT):
		return invalid("only a scan or a count at a timestamp can be settled")
	case r.Fix.GetStep() < seampb.Fix_LOOK || r.Fix.GetStep() > seampb.Fix_SEAL:
		return invalid("unknown step of a scan %d", r.Fix.Step)
	case r.Shape == seampb.Read_GET:
		return validateKey(r.Key)
	}
	return validateSpan(r.Key, r.End)
}

func validateRangeOp(op *seampb.RangeOp) *seampb.Error {
	switch op.Kind {
	case seampb.RangeOp_DESCRIBE, seampb.RangeOp_CHECK:
	case seampb.RangeOp_SYSTEM:
		if len(op.Key) > 0 || op.System == nil {
			return invalid("an operation on the system keyspace needs its SystemOp, and an empty key")
		} else if op.System.Update.GetMaxBytes() != 0 {
			return invalid("only the first range's leader says how much room the system keyspace has")
		}
	case seampb.RangeOp_RESTORE, seampb.RangeOp_CLEAR_DOUBT:
		return validateRestoreStep(op)
	case seampb.RangeOp_SPLIT:
		if op.Restore == nil { // a backup's span may begin at the bound of a span delete
			return validateKey(op.Key)
		}
	case seampb.RangeOp_MERGE:
		if err := validateSpan(op.Boundary, nil); err != nil { // a range may have split at the bound of a span delete
			return err
		}
	case seampb.RangeOp_LOCKS:
		return validateSpan(op.Key, op.Boundary)
	case seampb.RangeOp_TRANSFER, seampb.RangeOp_KEEP:
		if op.Store == 0 {
			return invalid("the range operation names no store")
		}
	default:
		return invalid("unknown range operation %d", op.Kind)
	}
	return validateSpan(op.Key, nil)
}
