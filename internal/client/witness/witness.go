// Package witness is the caller's half of a current read in one round trip (R2).
//
// The caller asks the leader for the value and, at the same time, other voters for their
// terms: one if the range has three, and two if it has five. The leader answers without waiting,
// and adds a claim: its own term, and the voters of which so many make a majority with it. If
// those say that they have voted in no later term, then no later leader had been elected when
// the read began, and the value holds every write that had been acknowledged by then.
//
// The answers may come in any order, and any time apart. Whom to ask, and how
// long to wait, cannot make an answer wrong, and is left to the caller. The Go client
// and the simulator's callers both use this.
package witness

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// Verdict is what a read's answers amount to so far.
type Verdict int

const (
	// Wait means that the leader or some witness has yet to answer.
	Wait Verdict = iota
	// Confirmed means that the leader's answer is current.
	Confirmed
	// Short means that too few witnesses bear it out. Ask another, or have the leader confirm a new read.
	Short
)

// Tally gathers the answers to one read. It must be given only words that were asked
// for after that read began.
type Tally struct {
	claim *seampb.Claim
	words []*seampb.Word
	owed  int
	room  [2]*seampb.Word
}

// Asked notes that a question is about to be sent.
func (t *Tally) Asked() { t.owed++ }

// Heard takes the answer to a question, or nil if there will be none.
func (t *Tally) Heard(word *seampb.Word) {
	if t.words == nil {
		t.words = t.room[:0]
	}
	t.words, t.owed = append(t.words, word), t.owed-1
}

// Claimed takes the claim that came with the leader's answer.
func (t *Tally) Claimed(claim *seampb.Claim) { t.claim = claim }

// Verdict judges the answers.
func (t *Tally) Verdict() Verdict {
	if t.claim == nil {
		return Wait
	}
	var seconds uint32
	for listed := t.claim.Witnesses; len(listed) >= 2; listed = listed[2:] { // so each counts once, however often it was asked
		if slices.ContainsFunc(t.words, func(word *seampb.Word) bool { return word != nil && bearsOut(word, t.claim, listed) }) {
			seconds++
		}
	}
	if seconds > t.claim.More {
		return Confirmed
	}
	if t.owed > 0 {
		return Wait
	}
	return Short
}

// bearsOut reports whether a word is that of the first witness listed, and supports the claim.
func bearsOut(word *seampb.Word, claim *seampb.Claim, listed []uint64) bool {
	if word.Range != claim.Range || word.Term > claim.Term {
		return false
	}
	return word.Replica == listed[0] && word.Incarnation == listed[1]
}
