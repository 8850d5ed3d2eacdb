// Package plan says what a transaction means: which keys it names, whether it is valid, what it does
// to them, and what its caller is told. It is pure. Package txn/coordinator locks the keys and commits.
package plan

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// The errors that a coordinator makes. The Go client gives them to its users.
var (
	ErrInvalid         = errors.New("invalid request")
	ErrRefused         = errors.New("refused")
	ErrUnknownOutcome  = errors.New("outcome unknown")
	ErrForgotten       = fmt.Errorf("%w", ErrUnknownOutcome)
	ErrRequestIDReused = fmt.Errorf("%w: the request ID was already used for a different transaction or write", ErrInvalid)
)

const (
	// MaxKeys is how many different keys a transaction may name, and MaxLegs how many keys and spans if it has a span or is ordered.
	MaxKeys, MaxLegs = 8192, 128
	// maxSteps is enough for a transfer to each key. Only maxParts may be other than adds and puts, or be at all where MaxLegs holds.
	maxSteps, maxParts = 2 * MaxKeys, 1024
	maxPlaceholders    = 2 * maxSteps
	// maxKeyBytes bounds its different keys together, since its record lists them.
	maxKeyBytes = 1 << 20
	// maxBytes is enough to swap the largest value for another.
	maxBytes = 2*keys.MaxValueSize + 64<<10
	// maxDigits is the most that a number takes as text.
	maxDigits = 20
	noLeg     = -1
	usualLegs = 4
	// A search of so many legs or steps goes by a map.
	worthIndexing = 32
)

// A Plan is a valid transaction, cut into legs. It must not be copied.
type Plan struct {
	Txn *seampb.Txn
	// Size is about what its writes take.
	Size int
	// Legs are in the order in which they were first named. Records refer to them so.
	Legs []Leg
	// Name is the leg that is spelled like the request ID, or negative. Fingerprint is of a transaction that has one.
	Name        int
	Fingerprint uint64

	// steps are numbered depth first, and so are blocks, which are the Txn and those nested in it.
	steps []step
	// empty has the checks of spans that can have no keys, and times those of the commit time.
	empty, times                 []check
	blocks, checks, placeholders uint32
	// others counts the steps that neither add nor put.
	others uint32
	// computes is set if some key is computed, and stamps if one has the commit time.
	hasSpans, computes, stamps bool
	wide                       bool
	// byKey has, counted from 1, the last leg of each key. It is nil while there are few.
	byKey map[string]int32

	fewLegs  [usualLegs]Leg
	fewSteps [usualLegs]step
}

// A Leg is all that a transaction may do with one key or span.
type Leg struct {
	// End is nil for a key. Empty means the end of the keyspace.
	Key, End []byte
	// Writes is set if some branch changes it.
	Writes        bool
	adds, touches bool
	wide          bool
	report        report
	// lastWrite counts from 1 to the last step that changes it, and alike to the leg before it that has the same Key.
	lastWrite, alike int32
	checks           []check
	// numbers are what is inserted in a key that is computed. Key has only its text.
	numbers []*seampb.Placeholder
}

// A report is what the result says of the items that a leg finds.
type report uint8

const (
	reportNothing report = iota
	reportMetadata
	// reportValue leaves out a large one.
	reportValue
	// reportWhole gives the value however large, or all the items of a span.
	reportWhole
)

type check struct {
	block, index uint32
	*seampb.Condition
}

type step struct {
	*seampb.Step
	leg int
	// block is the one that it nests, if any.
	block uint32
	// earlier is the leg's lastWrite before this step.
	earlier int32
	wide    *wideAdd
	// It runs if every block listed here succeeds, and every one that is listed negated fails.
	guard []int32
}

// IsSpan reports whether the leg is of a span, and not of one key.
func (l *Leg) IsSpan() bool { return l.End != nil }

// Covers reports whether a key is the leg's, or in its span.
func (l *Leg) Covers(key []byte) bool {
	if l.IsSpan() {
		return keys.Span{Start: l.Key, End: l.End}.Contains(key)
	}
	return bytes.Equal(l.Key, key) && !l.IsComputed()
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

// CheckIfLarge returns the error that a coordinator would, for a transaction so large that a node might not decode it.
func CheckIfLarge(t *seampb.Txn) error {
	if t.SizeVT() <= maxParts { // each part, and each level, takes some bytes
		return nil
	}
	return new(Plan).Make(t)
}

// Make checks a transaction and plans it. The plan keeps it, so it must not change.
func (p *Plan) Make(t *seampb.Txn) error {
	p.Txn, p.Legs, p.steps, p.Name = t, p.fewLegs[:0], p.fewSteps[:0], noLeg
	switch p.Size = t.SizeVT(); {
	case p.Size > maxBytes:
		return invalid("the transaction has %d bytes, and the limit is %d", p.Size, maxBytes)
	case len(t.GetRequestId()) > seampb.MaxRequestIDSize:
		return invalid("the request ID has %d bytes, and the limit is %d", len(t.RequestId), seampb.MaxRequestIDSize)
	case t.GetDate() < 0, t.GetDate() != 0 && len(t.RequestId) == 0:
		return invalid("a date must be a timestamp, and needs a request ID")
	case t.GetGenerated() && t.Date == 0:
		return invalid("a generated request ID needs a date")
	}
	if err := p.addBlock(t, nil, 0); err != nil {
		return err
	}
	if err := p.checkSizes(); err != nil {
		return err
	} else if err := cmp.Or(p.checkWideValues(), p.checkWrittenOnce()); err != nil {
		return err
	}
	if p.Size += int(p.placeholders) * maxDigits; len(t.RequestId) > 0 {
		p.Name = p.legOf(t.RequestId, nil, nil)
		p.Fingerprint = p.fingerprint()
	} else if len(p.Legs) == 0 { // it still needs a timestamp
		p.legOf([]byte{0}, nil, nil)
	}
	return nil
}

// checkSizes keeps to short plans whatever takes time for each pair of legs.
func (p *Plan) checkSizes() error {
	short, keyBytes := p.hasSpans || p.Txn.Ordered, 0
	for i := 0; (len(p.Legs) > MaxLegs || p.computes) && i < len(p.Legs); i++ {
		keyBytes += p.Legs[i].keyBytes()
	}
	switch {
	case short && p.computes:
		return invalid("a transaction with a computed key can name no span")
	case short && len(p.Legs) > MaxLegs:
		return invalid("too many legs: the transaction names more than %d keys and spans", MaxLegs)
	case short && len(p.steps) > maxParts:
		return invalid("the transaction has more than %d steps", maxParts)
	case keyBytes > maxKeyBytes:
		return invalid("the transaction's keys have %d bytes together, and the limit is %d", keyBytes, maxKeyBytes)
	case p.computes:
		p.Size += keyBytes // the outcome has them too
	}
	return nil
}

// Steps yields those of all its branches.
func (p *Plan) Steps(yield func(*seampb.Step) bool) {
	for i := range p.steps {
		if !yield(p.steps[i].Step) {
			return
		}
	}
}

// Writes reports whether some branch changes a key.
func (p *Plan) Writes() bool {
	return slices.ContainsFunc(p.Legs, func(l Leg) bool { return l.Writes })
}

// Grows reports whether it may store anything but deletes, their record if that keeps no values, and the record of a generated ID.
func (p *Plan) Grows() bool {
	keepsValues := func(l Leg) bool { return l.report == reportWhole }
	return p.Name != noLeg && !p.Txn.Generated && (!p.Writes() || slices.ContainsFunc(p.Legs, keepsValues)) ||
		slices.ContainsFunc(p.steps, func(s step) bool { return s.leg != noLeg && s.Kind != seampb.Step_READ && s.Kind != seampb.Step_DELETE })
}

func (p *Plan) addBlock(t *seampb.Txn, guard []int32, depth int) error {
	p.blocks, p.checks = p.blocks+1, p.checks+uint32(len(t.GetChecks()))
	if last := len(t.GetChecks()) - 1; depth == 0 && last >= 0 && t.Checks[last].EqualVT(seampb.AnyTime) {
		p.checks-- // the client has added it
	}
	block := p.blocks
	switch {
	case t == nil:
		return invalid("the transaction is missing")
	case t.HasUnknownFields():
		return invalid("the transaction has fields that this version of Seam does not know")
	case depth > seampb.MaxChain:
		return invalid("transactions are nested more than %d deep", seampb.MaxChain)
	case p.checks > seampb.MaxConditions:
		return invalid("the transaction has more than %d checks", seampb.MaxConditions)
	case depth > 0 && (len(t.RequestId) > 0 || t.Date != 0):
		return invalid("a nested transaction has no request ID")
	}
	for i, c := range t.Checks {
		if c.IsOfTime() {
			if err := p.addTime(c, check{block, uint32(i), c.Condition}); err != nil {
				return err
			}
			continue
		} else if !c.GetCondition().Known() {
			return invalid("a check has no condition, or its target or relation is unknown")
		}
		leg, err := p.name(c.Key, c.End, nil)
		if err != nil {
			return err
		}
		list := &p.empty
		if leg != noLeg {
			list = &p.Legs[leg].checks
		}
		*list = append(*list, check{block, uint32(i), c.Condition})
	}
	if len(t.Checks) == 0 && len(t.Otherwise) == 0 {
		return p.addSteps(t.Then, guard, depth)
	}
	if err := p.addSteps(t.Then, append(slices.Clip(guard), int32(block)), depth); err != nil {
		return err
	}
	return p.addSteps(t.Otherwise, append(slices.Clip(guard), -int32(block)), depth)
}

func (p *Plan) addTime(of *seampb.Check, c check) error {
	switch {
	case len(of.Key) > 0 || of.End != nil || c.Relation != seampb.Condition_LESS && c.Relation != seampb.Condition_GREATER:
		return invalid("a condition on the commit time names no key, and asks for an earlier or a later time")
	case c.Relation == seampb.Condition_LESS || c.Number > 0: // any other always holds
		p.times = append(p.times, c)
	}
	return nil
}

// Timed reports whether what the transaction does depends on its timestamp. That must then be fixed before [Run.Decide].
func (p *Plan) Timed() bool { return len(p.times) > 0 || p.stamps }

// TestsTimeIn reports whether it compares its timestamp with any time from one through another.
func (p *Plan) TestsTimeIn(from, through int64) bool {
	return slices.ContainsFunc(p.times, func(c check) bool { return from <= c.Number && c.Number <= through })
}

func (p *Plan) addSteps(steps []*seampb.Step, guard []int32, depth int) error {
	beside := branch{steps: steps}
	for _, s := range steps {
		number := len(p.steps)
		if s.GetKind() != seampb.Step_ADD && s.GetKind() != seampb.Step_PUT {
			p.others++
		}
		if p.steps = append(p.steps, step{Step: s, leg: noLeg, guard: guard}); number >= maxSteps || p.others > maxParts {
			return invalid("the transaction has more than %d steps, or more than %d that neither add nor put", maxSteps, maxParts)
		}
		if s.GetKind() == seampb.Step_NESTED {
			p.steps[number].block = p.blocks + 1
			if err := p.addBlock(s.Nested, guard, depth+1); err != nil {
				return err
			}
			continue
		} else if s.GetKind() == seampb.Step_FAIL {
			continue
		}
		if err := checkStep(s); err != nil {
			return err
		}
		inKey, err := p.checkPlaceholders(s, &beside)
		if err != nil {
			return err
		}
		leg, err := p.name(s.Key, s.End, inKey)
		if err != nil {
			return err
		} else if leg == noLeg {
			continue
		}
		l := &p.Legs[leg]
		if s.Kind == seampb.Step_ADD {
			if err := p.addWide(&p.steps[number], l); err != nil {
				return err
			}
		}
		p.steps[number].leg, l.report = leg, max(l.report, p.reportOf(s))
		l.Writes, l.adds = l.Writes || s.Kind != seampb.Step_READ, l.adds || s.Kind == seampb.Step_ADD
		if l.touches = l.touches || s.Kind == seampb.Step_TOUCH; s.Kind != seampb.Step_READ {
			p.steps[number].earlier, l.lastWrite = l.lastWrite, int32(number+1)
		}
	}
	return nil
}

func checkStep(s *seampb.Step) error {
	switch size := len(s.GetValue()) + maxDigits*len(s.GetPlaceholders()); {
	case s == nil || s.Kind < seampb.Step_READ || s.Kind > seampb.Step_TOUCH:
		return invalid("a step is missing, or of an unknown kind")
	case s.End != nil && s.Kind != seampb.Step_READ && s.Kind != seampb.Step_DELETE:
		return invalid("only a read or a delete can be of a span")
	case (s.Floor != nil || s.Ceiling != nil) && s.Kind != seampb.Step_ADD:
		return invalid("only an add takes a floor or a ceiling")
	case (s.Delta != 0 || s.Wide != nil) && s.Kind != seampb.Step_ADD, len(s.Value) > 0 && s.Kind != seampb.Step_PUT:
		return invalid("only an add takes a delta, and only a put a value")
	case s.MustExist && s.Kind != seampb.Step_ADD:
		return invalid("only an add can require that its key exists")
	case len(s.Placeholders) > 0 && s.Kind != seampb.Step_PUT:
		return invalid("only a put takes placeholders")
	case size > keys.MaxValueSize:
		return invalid("the value of %q has %d bytes, and the limit is %d", s.Key, size, keys.MaxValueSize)
	}
	return nil
}

// reportOf says what a step needs of its leg. What is too large for that can be read from the
// history, except by a repeat, which may come later than that lasts (R32).
func (p *Plan) reportOf(s *seampb.Step) report {
	switch {
	case s.Kind == seampb.Step_FAIL, s.Kind == seampb.Step_ADD && !s.WantValue:
		return reportNothing
	case s.WantValue && p.readsWhole():
		return reportWhole
	case s.End != nil:
		return reportNothing
	case s.WantValue:
		return reportValue
	}
	return reportMetadata
}

// readsWhole reports whether all that it reads must come with its result, since its caller cannot fetch it from the history.
func (p *Plan) readsWhole() bool { return len(p.Txn.RequestId) > 0 && !p.Txn.Generated || p.Txn.Whole }

// name returns the leg of a key or a span, or noLeg if that is an empty span.
func (p *Plan) name(key, end []byte, numbers []*seampb.Placeholder) (int, error) {
	switch order := bytes.Compare(key, end); {
	case end == nil && len(key) == 0:
		return noLeg, invalid("the key is empty")
	case end == nil && len(key) > keys.MaxKeySize, max(len(key), len(end)) > keys.MaxKeySize+1:
		return noLeg, invalid("a key has %d bytes, and the limit is %d", max(len(key), len(end)), keys.MaxKeySize)
	case len(end) > 0 && order > 0:
		return noLeg, invalid("the span is reversed: its start %q is after its end %q", key, end)
	case len(end) > 0 && order == 0:
		return noLeg, nil
	}
	leg := p.legOf(key, end, numbers)
	if p.hasSpans = p.hasSpans || end != nil; len(p.Legs) > MaxKeys {
		return noLeg, invalid("too many legs: the transaction names more than %d keys", MaxKeys)
	}
	return leg, nil
}

// KeyLeg returns the leg of a key that is not computed, or a negative number.
func (p *Plan) KeyLeg(key []byte) int { return p.find(key, nil, nil) }

func (p *Plan) find(key, end []byte, numbers []*seampb.Placeholder) int {
	is := func(l *Leg) bool {
		return bytes.Equal(l.Key, key) && l.IsSpan() == (end != nil) && bytes.Equal(l.End, end) && slices.EqualFunc(l.numbers, numbers, (*seampb.Placeholder).EqualVT)
	}
	for i := 0; p.byKey == nil && i < len(p.Legs); i++ {
		if is(&p.Legs[i]) {
			return i
		}
	}
	for i := p.byKey[string(key)]; i > 0; i = p.Legs[i-1].alike {
		if is(&p.Legs[i-1]) {
			return int(i - 1)
		}
	}
	return noLeg
}

func (p *Plan) legOf(key, end []byte, numbers []*seampb.Placeholder) int {
	if leg := p.find(key, end, numbers); leg != noLeg {
		return leg
	}
	from := len(p.Legs)
	if p.Legs = append(p.Legs, Leg{Key: key, End: end, numbers: numbers}); len(p.Legs) == worthIndexing {
		p.byKey, from = make(map[string]int32, len(p.Txn.Then)), 0
	}
	for i := from; p.byKey != nil && i < len(p.Legs); i++ {
		l := &p.Legs[i]
		l.alike, p.byKey[string(l.Key)] = p.byKey[string(l.Key)], int32(i+1)
	}
	return len(p.Legs) - 1
}
