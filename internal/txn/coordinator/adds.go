package coordinator

import (
	"bytes"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/txn/steps"
)

// While several nodes coordinate, a quiet leg takes an add lock (R60). It runs only if it fits in the lock's allowance, which can
// prove that it succeeds and never that it fails (R61). Whatever needs a busy key to itself goes to the first coordinator,
// where it shares one exclusive lock with its like. Only that one waits in line at the ranges.

const (
	// sole is among the wants of all but a quiet leg, and is never sent. Only an exclusive lock has it.
	sole  steps.Flags = 1 << 15
	apart             = steps.Queues | steps.Yields
	// A reader's gap, or another's turn with a key, takes about stepsPerTurn or cyclesPerTurn. A key is contended if it is busy for longer, or again within recentTurns.
	stepsPerTurn, cyclesPerTurn, recentTurns = 6, 3, 8
	shortestTurn, longestTurn                = 5 * time.Millisecond, 500 * time.Millisecond
	// A debit that has not fitted is tried so many more times before it is sent back. On a busy account, credits soon come.
	mostMisses = 2
	// Once the first coordinator has needed a busy key's exact balance, it asks for no add lock on it for soleFor.
	// It would soon need that again, and each time wait for the slowest of all the holders.
	soleFor = time.Second
)

// adding is what a slot has for add locks.
type adding struct {
	// ask is what the next Lock asks for. sum is that of the adds which have asked, and askers counts all who want the slot.
	ask    steps.Escrow
	sum    int64
	askers int
	// queues is set if its Lock has a place in line, though its transactions yield. Most of them credit the key, as they
	// would a fee account. To send them back would put all the nodes' load on one, for the sake of one turn.
	queues    bool
	soleUntil time.Duration
	// busySince is when it was first refused, of late. recurs is set if that was soon after the time before.
	busySince time.Duration
	recurs    bool
	// chain is how many timestamps the batch of pass chainIn is likely to have had before its last use, which shares none if it is timed.
	chain      uint32
	chainTimed bool
	chainIn    uint64
}

// addLock is what a lock has, if it is one.
type addLock struct {
	adds    bool
	allowed steps.Escrow
	askedIn uint64 // round
	// net is what the batch has added under it, and delta the part of that which is unwritten.
	net, delta int64
}

// ShareKeys follows Plan while other nodes coordinate too. If the transaction yields, it is sent back for a contended key.
func (t *Transaction) ShareKeys(yields bool) {
	t.sharing, t.yields = steps.Queues, yields
	if yields {
		t.sharing = steps.Yields
	}
	for i := range t.uses {
		u, quiet := &t.uses[i], false
		if u.adding, quiet = t.plan.Quiet(i); quiet {
			u.wants, t.weight = u.wants&^sole, t.weight+steps.ReceiptBytes
		}
	}
}

// RunApart takes the place of ShareKeys for a transaction that has its own coordinator beside another. It
// has a place in line for its busy keys, keeps the rest meanwhile, and is sent back if its turn does not soon come.
func (t *Transaction) RunApart() { t.sharing, t.yields = apart, true }

// askToAdd counts a transaction in what its slots will ask for. It comes before it marks them as wanted.
func (t *Transaction) askToAdd() {
	for i := range t.uses {
		u := &t.uses[i]
		l := u.slot
		if l == nil {
			continue
		} else if !l.wanted {
			l.ask, l.sum, l.askers = steps.Escrow{Floor: steps.NoFloor}, 0, 0
		}
		if l.askers++; u.wants&sole != 0 {
			continue
		}
		if a, e := &u.adding, &l.ask; a.Dips {
			e.Allowance, e.Need, e.Floor = min(e.Allowance+max(-a.Dip, 0), steps.MostAdded), max(e.Need, -a.Dip), max(e.Floor, a.Floor)
		}
		l.sum += u.adding.Net
	}
}

func (l *slot) asksToAdd() bool { return l.asked&sole == 0 && l.asked&(steps.Queues|steps.Yields) != 0 }

// isVital reports whether most of so many transactions want the slot.
func (l *slot) isVital(active int) bool { return l.askers > max(active/2, fewAskers) }

// request returns the slot's Lock.
func (l *slot) request(sequencer uint64, active int) steps.Lock {
	if l.queues = l.isVital(active) && l.asksToAdd() && l.ask.Allowance == 0 && l.asked&steps.Yields != 0; l.queues {
		l.asked = l.asked&^steps.Yields | steps.Queues
	}
	if sequencer == 0 || !l.asksToAdd() {
		return steps.Lock{Extent: l.Extent, Flags: l.asked &^ sole}
	}
	ask := l.ask
	ask.Sequencer = sequencer
	ask.Need = min(max(ask.Need, -l.sum), ask.Allowance) // debits can wait for the batch's credits
	return steps.Lock{Extent: l.Extent, Flags: l.asked | steps.Adds, Escrow: ask}
}

// lacking returns a use that cannot run under its add lock, or nil.
func (s *session) lacking(t *Transaction) *use {
	for i := 0; t.sharing != 0 && i < len(t.uses); i++ {
		if u := &t.uses[i]; u.slot != nil && u.slot.adds && (!s.tickets.isOrdered(u.slot) || !u.fits()) {
			return u
		}
	}
	return nil
}

// cameLate reports whether the lock was asked for before the transaction came. Its allowance was then not meant for it.
func (u *use) cameLate() bool { return u.slot.askedIn <= u.by.admittedIn }

// fits reports whether the lock has enough left, and a floor that is high enough (R61).
func (u *use) fits() bool {
	l := u.slot
	return !u.adding.Dips || l.net+u.adding.Dip >= -l.allowed.Allowance && u.adding.Floor <= l.allowed.Floor
}

// runShort tries a transaction again once the batch's credits are in, and reports whether it is gone. If it still does not fit
// in a lock that was asked for with it, it needs the exact balance.
func (s *session) runShort(b *batch, t *Transaction) bool {
	t.short = false
	u := s.lacking(t)
	if u == nil {
		return s.isNew(t) && s.run(b, t) || t.done
	}
	switch u.slot.renews, s.news = true, true; {
	case s.tickets.isOrdered(u.slot) && u.cameLate():
	case (t.yields || !s.tickets.isOrdered(u.slot)) && t.misses < mostMisses:
		t.misses++
	case t.yields:
		return s.sendBack(t, u.slot)
	default:
		u.wants, u.slot.soleUntil = u.wants|sole, s.now+soleFor
	}
	return false
}

// add counts a quiet leg that goes ahead.
func (u *use) add() {
	l := u.slot
	invariant.Check(u.wants&sole == 0, "a leg that needs a key to itself runs under an add lock (R60)")
	invariant.Check(u.fits(), "an add takes more than its lock allows, or has a higher floor (R61)")
	l.net, l.delta, l.unwritten = l.net+u.adding.Net, l.delta+u.adding.Net, l.unwritten+1
}

func (t *Transaction) hasAddLock() bool {
	return t.sharing != 0 && slices.ContainsFunc(t.uses, func(u use) bool { return u.slot != nil && u.slot.adds })
}

// withReceipt gives an effect the grant of its add lock, if it had one (R63).
func (t *Transaction) withReceipt(e steps.Effect) steps.Effect {
	for i := range t.uses {
		if l := t.uses[i].slot; e.Did == steps.Wrote && l != nil && l.adds && bytes.Equal(l.Key, e.Key) {
			e.Did, e.Grant = steps.Added, l.grant
		}
	}
	return e
}

func (s *session) turn() time.Duration {
	return max(stepsPerTurn*s.usual, min(cyclesPerTurn*s.cycle, longestTurn), shortestTurn)
}

// noteBusy takes the first refusal of a run of them.
func (s *session) noteBusy(l *slot) {
	l.busySince, l.recurs = max(s.now, 1), l.busySince != 0 && s.now-l.busySince < recentTurns*s.turn()
}

// yieldsFor reports whether the transaction is to be sent back if a key stays busy.
func (t *Transaction) yieldsFor(busy *slot) bool { return t.yields && !busy.queues }

// awaitsTurn reports whether a transaction that shares its keys is to keep them all, while one is busy.
// Most are free again within a round, and to let go of the others would cost another.
func (s *session) awaitsTurn(t *Transaction, busy *slot) bool {
	if t.sharing == apart { // it runs apart, and the other coordinator's rounds may be far longer than its own
		return !t.narrowed && s.now-busy.busySince <= s.patience()
	}
	crowded := busy.recurs || busy.askers > 1 && busy.asked&sole != 0
	return t.sharing != 0 && !t.hasSpans && !t.narrowed && s.now-busy.busySince <= s.turn() && !(t.yieldsFor(busy) && crowded)
}

func (s *session) sendBack(t *Transaction, contended *slot) bool {
	s.Stats.Contended++
	return t.fail(&seampb.Error{Message: "another node coordinates transactions on one of its keys", Contended: contended.Key})
}
