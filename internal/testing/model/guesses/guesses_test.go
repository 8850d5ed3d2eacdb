//go:build !race

package guesses

import (
	"errors"
	"fmt"
	"testing"

	"github.com/seamkv/seam/internal/testing/model/explore"
)

// Key 0 is the account, and key n is the line whose number or time is n.
const (
	account  = 0
	lastTime = 3
	nKeys    = lastTime + 1
	payments = 2
)

const (
	keyIsComputed   = "the key is computed as the payment runs"
	lineIsLocked    = "it runs only with that key's lock"
	aboveTheAccount = "its time is above the account's grant"
	aboveTheLine    = "its time is above the line's grant"
	aboveEachUse    = "its time is above each earlier use"
	timeIsKept      = "it commits at the time that its key holds"
	lineIsNew       = "it is declined if the key has a value"
)

type cell struct{ version, modified int8 }

type key struct {
	// stored is in the range, and truth is after every commit. held is what the lock's holder knows.
	stored, truth, held cell
	// holder is a session, from 1. Its lock has a grant.
	holder, grant int8
}

type state struct {
	keys [nKeys]key
	// closed is each range's, and resolved what a feed of the statement has passed.
	closed                  [2]int8
	resolved, ran, meddled  int8
	declined, wrote, broken int8
}

const (
	wrongKey = 1 + iota
	overwritten
	wronglyDeclined
	outOfOrder
	beneathAFeed
)

var violations = [...]string{
	wrongKey: "a line has the wrong number or time", overwritten: "a line has overwritten another", wronglyDeclined: "a payment is declined for nothing",
	outOfOrder: "a key's timestamps do not rise", beneathAFeed: "a feed has missed a line",
}

type model struct {
	byTime  bool
	without string
}

func rangeOf(k int8) int8 { return min(k, 1) }

func (s *state) require(holds bool, violation int8) {
	if !holds && s.broken == 0 {
		s.broken = violation
	}
}

func (s *state) commit(k int8, c cell) {
	s.require(c.modified > s.keys[k].truth.modified, outOfOrder)
	s.require(k == account || c.modified > s.resolved, beneathAFeed)
	s.keys[k].truth = c
}

func (m model) moves(from state, try func(string, func(*state))) {
	resolved := from.closed[1]
	for k := range int8(nKeys) {
		at := from.closed[rangeOf(k)] + 1
		if from.keys[k].holder != 0 {
			if k != account {
				resolved = min(resolved, from.keys[k].grant)
			}
			try(fmt.Sprint("unlock ", k), func(s *state) {
				held := s.keys[k].held
				s.keys[k], s.closed[rangeOf(k)] = key{stored: held, truth: s.keys[k].truth}, max(s.closed[rangeOf(k)], held.modified)
			})
			continue
		}
		for session := int8(1); session <= 2; session++ {
			try(fmt.Sprint(session, " locks ", k), func(s *state) {
				s.keys[k].holder, s.keys[k].grant, s.keys[k].held = session, s.closed[rangeOf(k)], s.keys[k].stored
			})
		}
		if from.meddled == 0 && at <= lastTime {
			try(fmt.Sprint("a plain write of ", k), func(s *state) {
				c := cell{rangeOf(k), at} // the account's is a deletion, so its numbers begin again
				s.commit(k, c)
				s.keys[k].stored, s.closed[rangeOf(k)], s.meddled = c, at, 1
			})
		}
	}
	try("a feed polls", func(s *state) { s.resolved = max(s.resolved, resolved) })
	for r, closed := range from.closed {
		if closed < lastTime {
			try(fmt.Sprint("time passes in range ", r), func(s *state) { s.closed[r]++ })
		}
	}
	for guess := int8(1); guess < nKeys && from.keys[account].holder != 0 && from.ran < payments; guess++ {
		try(fmt.Sprint("a payment runs on the guess ", guess), func(s *state) { m.pay(s, guess) })
	}
}

// pay leaves the state as it is if the payment must wait for a better guess.
func (m model) pay(s *state, guess int8) {
	a, k := &s.keys[account], guess
	if !m.byTime && m.without != keyIsComputed {
		k = a.held.version + 1
	}
	line, locked := &s.keys[k], s.keys[k].holder == a.holder
	if !locked && (m.without != lineIsLocked || line.holder != 0) {
		return
	}
	var used int8
	for guard, time := range map[string]int8{aboveTheAccount: a.grant, aboveTheLine: line.grant, aboveEachUse: max(a.held.modified, line.held.modified)} {
		if guard != m.without {
			used = max(used, time)
		}
	}
	at := used + 1
	if m.byTime && m.without != timeIsKept {
		at = guess
	}
	if at <= used || at > lastTime {
		return
	}
	s.ran++
	s.require(m.byTime && k == at || !m.byTime && k == a.truth.version+1, wrongKey)
	if line.held.version > 0 && m.without != lineIsNew {
		s.require(line.truth.version > 0, wronglyDeclined)
		s.declined = 1
		return
	}
	s.require(line.truth.version == 0, overwritten)
	s.require(at > a.grant, outOfOrder) // the account may have been read there
	a.held, s.wrote = cell{a.held.version + 1, at}, s.wrote+1
	s.commit(account, a.held)
	if s.commit(k, cell{1, at}); locked {
		line.held = line.truth
	} else {
		line.stored = line.truth
	}
}

// search also reports whether every payment can be made, and whether one can be declined.
func (m model) search() (states int, paid, declined bool, err error) {
	states, err = explore.All(state{}, m.moves, func(s state) error {
		if paid, declined = paid || s.wrote == payments, declined || s.declined > 0; s.broken != 0 {
			return errors.New(violations[s.broken])
		}
		return nil
	})
	return states, paid, declined, err
}

func TestNoAnswerDependsOnAGuess(t *testing.T) {
	for _, byTime := range []bool{false, true} {
		t.Run(fmt.Sprint("by time ", byTime), func(t *testing.T) {
			t.Parallel()
			states, paid, declined, err := model{byTime: byTime}.search()
			if t.Log(states, "states"); err != nil {
				t.Fatal(err)
			} else if !paid || !declined {
				t.Fatalf("all can be paid: %v, and one can be declined: %v", paid, declined)
			}
		})
	}
}

func TestEachGuardIsNeeded(t *testing.T) {
	for _, m := range []model{
		{false, keyIsComputed}, {false, lineIsLocked}, {false, aboveTheLine}, {false, lineIsNew},
		{true, lineIsLocked}, {true, aboveTheAccount}, {true, aboveTheLine}, {true, aboveEachUse}, {true, timeIsKept}, {true, lineIsNew},
	} {
		t.Run(fmt.Sprint(m), func(t *testing.T) {
			t.Parallel()
			_, _, _, err := m.search()
			if t.Log(err); err == nil {
				t.Fatal("nothing goes wrong without it")
			}
		})
	}
}
