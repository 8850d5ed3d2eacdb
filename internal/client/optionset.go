package client

import "math/bits"

// An optionSet has a bit for each kind of option.
type optionSet uint32

const (
	optRequestID optionSet = 1 << iota
	optFloor
	optPrevious
	optTotal
	optMustExist
	optIf
	optEachPiece
	optFromStart
	optToEnd
	optAt
	optRecent
	optSnapshot
	optCovering
	optNode
	optLimit
	optKeysOnly
	optReverse
	optForPaging

	// optValue has the two that ask for the key's value.
	optValue = optPrevious | optTotal
	// optsOfAnyRead includes Snapshot and ForPaging, whose promises a read keeps also where they save or add no work.
	optsOfAnyRead = optAt | optRecent | optSnapshot | optCovering | optNode | optForPaging
)

var optionNames = [...]string{
	"RequestID, which in a transaction belongs to Commit", "Floor", "WithPrevious", "WithTotal", "MustExist", "If", "EachPiece", "FromStart", "ToEnd",
	"At", "Recent", "Snapshot", "Covering", "OnNode or PreferNode", "Limit", "KeysOnly", "Reverse", "ForPaging",
}

// has reports whether the set has any of some options.
func (s optionSet) has(any optionSet) bool { return s&any != 0 }

// A callKind lists the options that a call honors. All others are refused, so none is ever dropped in silence.
type callKind struct {
	name  string
	takes optionSet
}

var (
	aGet      = &callKind{"a get", optsOfAnyRead | optLimit | optReverse} // one key is within any limit, and in either order
	aBatchGet = &callKind{"BatchGet", optsOfAnyRead}
	aScan     = &callKind{"a scan", optsOfAnyRead | optLimit | optKeysOnly | optReverse}
	aCount    = &callKind{"Count", optsOfAnyRead | optKeysOnly | optReverse}
	aDigest   = &callKind{"Digest", optsOfAnyRead}

	aPutOrDelete = &callKind{"a put or a delete", optRequestID | optPrevious | optIf}
	anAdd        = &callKind{"an add", optRequestID | optValue | optIf | optFloor | optMustExist}
	aChain       = &callKind{"a chain of mutations", optRequestID | optValue}
	aSpanDelete  = &callKind{"DeleteSpan", optRequestID | optEachPiece | optFromStart | optToEnd}
	aQuestion    = &callKind{"RequestStatus", optRequestID | optFromStart}

	aCommit       = &callKind{"Commit", optRequestID}
	aLeg          = &callKind{"a leg that puts or deletes", optPrevious | optIf}
	aLegThatAdds  = &callKind{"a leg that adds", optValue | optIf | optFloor | optMustExist}
	aLegOverASpan = &callKind{"a leg that deletes a span", optPrevious | optIf | optFromStart | optToEnd}
)

func (c *callKind) refuse(given optionSet) error {
	if rest := given &^ c.takes; rest != 0 {
		return invalid("%s does not take %s", c.name, optionNames[bits.TrailingZeros32(uint32(rest))])
	}
	return nil
}
