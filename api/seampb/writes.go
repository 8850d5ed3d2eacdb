package seampb

import (
	"bytes"
	"fmt"
)

// A write to one key is evaluated by its range, or, once the key has spilled, as a transaction. Both go by what is here.
const (
	// MaxChain is the most mutations in a write. A transaction may nest as deep.
	MaxChain = 128
	// MaxConditions is the most in all the branches of either.
	MaxConditions = 1024
	// MaxRequestIDSize is in bytes.
	MaxRequestIDSize = 256
)

// DeclinedPut returns the answer to a put that creates, and found a value. The wording is stored too.
func DeclinedPut(key []byte) *Error {
	return &Error{Code: Error_INVALID_ARGUMENT, Declined: Decline_APPEND_ONLY, Existing: bytes.Clone(key), Message: "the key exists, and the certificate is append-only there"}
}

// Declined returns the answer to a write that its key's value does not allow. The wording is stored, so it must not change.
func Declined(reason Decline_Reason, value []byte, counter, delta int64) *Error {
	e := &Error{Code: Error_INVALID_ARGUMENT, Declined: reason}
	switch reason {
	case Decline_ABSENT:
		e.Message = "the key has no value to write again"
	case Decline_NOT_A_COUNTER:
		e.Message = fmt.Sprintf("cannot add: the value %.32q is not a decimal number of 64 bits", value)
	case Decline_OVERFLOW:
		e.Message = fmt.Sprintf("adding %d to %d overflows 64 bits", delta, counter)
	default:
		e.Message = "the write and the key's value are together too large for a transaction"
	}
	return e
}
