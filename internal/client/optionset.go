package client

import "math/bits"

// An optionSet has a bit for each kind of option.
type optionSet uint32

const (
	optRequestID optionSet = 1 << iota
	optFloor
	optCeiling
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
	// optsOfAnyRead either hold for every read, or only shape a scan's items, and so guard nothing elsewhere.
	optsOfAnyRead = optAt | optRecent | optSnapshot | optCovering | optNode | optForPaging | optLimit | optKeysOnly | optReverse
	// optsThatAllow ask for nothing, so any call takes them.
	optsThatAllow = optFromStart | optToEnd
)

var optionNames = [...]string{
	"RequestID, which in a transaction belongs to Commit", "Floor", "Ceiling", "WithPrevious", "WithTotal", "MustExist", "If", "EachPiece", "FromStart", "ToEnd",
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
	aGet      = &callKind{"a get", optsOfAnyRead}
	aBatchGet = &callKind{"BatchGet", optsOfAnyRead}
	aScan     = &callKind{"a scan", optsOfAnyRead}
	aCount    = &callKind{"Count", optsOfAnyRead}
	aDigest   = &callKind{"Digest", optsOfAnyRead}

	aPutOrDelete = &callKind{"a put or a delete", optRequestID | optValue | optIf}
	anAdd        = &callKind{"an add", optRequestID | optValue | optIf | optFloor | optCeiling | optMustExist}
	aChain       = &callKind{"a chain of mutations", optRequestID | optValue}
	aSpanDelete  = &callKind{"DeleteSpan", optRequestID | optEachPiece}
	aQuestion    = &callKind{"a question about a request", optRequestID}

	aCommit       = &callKind{"Commit", optRequestID}
	aLeg          = &callKind{"a leg that puts or deletes", optValue | optIf}
	aLegThatAdds  = &callKind{"a leg that adds", optValue | optIf | optFloor | optCeiling | optMustExist}
	aWideLeg      = &callKind{"AddWide", optValue | optIf | optMustExist}
	aLegOverASpan = &callKind{"a leg that deletes a span", optValue | optIf}
)

func (c *callKind) refuse(given optionSet) error {
	if rest := given &^ (c.takes | optsThatAllow); rest != 0 {
		return invalid("%s does not take %s", c.name, optionNames[bits.TrailingZeros32(uint32(rest))])
	}
	return nil
}
