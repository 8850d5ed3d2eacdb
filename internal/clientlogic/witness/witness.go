// Package witness is the caller's half of a current read in one round trip (R2).
//
// The caller asks the leader for the value and, at the same time, another voter for
// its term. The leader answers without waiting, and adds a claim: its own term, and the
// voters of which any one makes a majority with it. If one of those says that it has voted
// in no later term, then no later leader had been elected when the read began, and the
// value holds every write that had been acknowledged by then.
//
// The two answers may come in either order, and any time apart. Whom to ask, and how
// long to wait, cannot make an answer wrong, and is left to the caller. The Go client
// and the simulator's callers both use this.
package witness

import "github.com/seamkv/seam/api/seampb"

// Verdict is what a read's answers amount to so far.
type Verdict int

const (
	// Wait means that the leader or some witness has yet to answer.
	Wait Verdict = iota
	// Confirmed means that the leader's answer is current.
	Confirmed
	// Short means that no witness bears it out. Ask another, or have the leader confirm a new read.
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
	for _, word := range t.words {
		if word != nil && bearsOut(word, t.claim) {
			return Confirmed
		}
	}
	if t.owed > 0 {
		return Wait
	}
	return Short
}

func bearsOut(word *seampb.Word, claim *seampb.Claim) bool {
	if word.Range != claim.Range || word.Term > claim.Term {
		return false
	}
	for listed := claim.Witnesses; len(listed) >= 2; listed = listed[2:] {
		if word.Replica == listed[0] && word.Incarnation == listed[1] {
			return true
		}
	}
	return false
}
