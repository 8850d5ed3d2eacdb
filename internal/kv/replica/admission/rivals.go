package admission

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

const (
	maxRivals = 128
	// placeKept is how long one that has stopped asking keeps its place.
	placeKept = 250 * time.Millisecond
)

// A rival is a session that has found an extent busy. Once it asks again, and until it has had its turn, or has stopped asking, none that came later gets that.
type rival struct {
	steps.Lock
	nonce          uint64
	askedAt, until time.Duration
	// waits is set once it has asked again. It may only have been waiting for another key.
	waits bool
}

// isFor reports whether a Lock is the one that has this place. A session that gets a key has not had its turn with a span around it.
func (r *rival) isFor(s *seampb.Session, l steps.Lock) bool {
	return r.nonce == s.Nonce && r.IsSpan() == l.IsSpan() && r.Meets(l.Extent)
}

// keepsOut reports whether one of a list's locks must wait for the rival's turn. A credit that could share the key with it need not.
// A debit must, since its lock may turn out to be exclusive.
func (r *rival) keepsOut(list []byte) bool {
	for l := range steps.Locks(list) {
		if l.Meets(r.Extent) && (l.Flags&r.Flags&steps.Adds == 0 || l.Sequencer != r.Sequencer || l.Allowance > 0 || l.Floor != steps.NoFloor) {
			return true
		}
	}
	return false
}

// rivals are in the order in which they first asked.
type rivals []rival

// expire drops those that have stopped asking, and returns the rest.
func (all *rivals) expire(now time.Duration) rivals {
	for i, r := range *all {
		if r.waits && r.until <= now && len(*all) < maxRivals { // it may only be late, so it holds nobody back but keeps its place
			(*all)[i].waits, (*all)[i].until = false, r.until+placeKept
		}
	}
	*all = slices.DeleteFunc(*all, func(r rival) bool { return r.until <= now })
	return *all
}

// note takes the answer to a step's locks. A session that found one busy is to ask again soon.
// One that queues must outlast a round of its own, however slow those are, and of every holder of an add lock.
func (all *rivals) note(step *seampb.SessionStep, reply *seampb.StepReply, now, soon time.Duration) {
	rest := step.Locks
	for g := range steps.Grants(reply.Grants) {
		var asked steps.Lock
		asked, rest = steps.FirstLock(rest)
		manner := asked.Flags & (steps.Queues | steps.Yields)
		waits := g.Status == steps.Busy && manner != steps.Yields
		i := slices.IndexFunc(*all, func(r rival) bool { return r.isFor(step.Session, asked) })
		until := now + soon
		if manner == steps.Queues && i >= 0 {
			until += min(max(2*(now-(*all)[i].askedAt), usualPatience), overduePatience)
		} else if manner == steps.Queues {
			until += usualPatience
		}
		switch {
		case i >= 0 && waits: // it keeps its place
			r := &(*all)[i]
			r.askedAt, r.until, r.waits, r.Flags, r.Escrow = now, until, true, asked.Flags, asked.Escrow
		case i >= 0:
			*all = slices.Delete(*all, i, i+1)
		case waits && len(*all) < maxRivals:
			asked.Key, asked.End = slices.Clone(asked.Key), slices.Clone(asked.End)
			*all = append(*all, rival{asked, step.Session.Nonce, now, until, asked.Flags&steps.Queues != 0})
		}
	}
}
