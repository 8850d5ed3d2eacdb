package readindex

import (
	"cmp"
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

// outcome is what is left to do once the confirmer is unlocked. Its memory is used again after carryOut.
type outcome struct {
	questions                 []*question
	taken, confirmed, refused []*unsettled
	// suspects may have been deposed. wake is set if Chase has a new time.
	suspects []*replica.Replica
	wake     bool
	replies  admission.Replies
}

var spareOutcomes = sync.Pool{New: func() any { return new(outcome) }}

func newOutcome() *outcome { return spareOutcomes.Get().(*outcome) }

func (out *outcome) release() {
	clear(out.questions)
	clear(out.taken)
	clear(out.confirmed)
	*out = outcome{questions: out.questions[:0], taken: out.taken[:0], confirmed: out.confirmed[:0], replies: out.replies}
	spareOutcomes.Put(out)
}

// count takes one voter's word on a read, which has no incarnation if it is a refusal.
// It reports false if the read needed the word, and it did not count.
func (out *outcome) count(read Read, word raftgroup.Sender) bool {
	if read.settled() {
		return true
	}
	members := read.members
	position := members.OnStore(word.Store)
	full := members.Members[position].Incarnation == word.Incarnation
	if read.unanswered &^= quorum.At(position); full {
		read.confirmedBy |= quorum.At(position)
	}
	out.settle(read)
	return full
}

func (out *outcome) settle(read Read) {
	switch members := read.members; {
	case members.Majority(read.confirmedBy):
		out.confirmed = read.end(out.confirmed)
	case !members.Majority(read.confirmedBy | read.unanswered):
		out.refused = read.end(out.refused)
	}
}

// end settles a read, and appends it to a list.
func (read Read) end(list []*unsettled) []*unsettled {
	read.uses++
	return append(list, read.unsettled)
}

// dropIfOutdated refuses a read that a voter has denied, once its replica has moved on too. Doing it
// again is then quicker than waiting for the other voter, which may be paused. It reports whether the read is settled.
func (out *outcome) dropIfOutdated(read Read) bool {
	if read.settled() {
		return true
	}
	if v := read.Replica.View(); v.State != lifecycle.Live || v.Term != read.View.Term || v.Members != read.View.Members {
		out.refused = read.end(out.refused)
	}
	return read.settled()
}

// giveUp takes one voter's silence on some reads.
func (out *outcome) giveUp(store uint64, reads []Read) {
	for _, read := range reads {
		before := len(out.refused)
		if out.count(read, raftgroup.Sender{Store: store}); len(out.refused) > before {
			out.refused[before].Replica.Requests().NoteTimeout()
		}
	}
}

// carryOut ends an outcome.
func (c *Confirmer) carryOut(out *outcome) {
	defer out.release()
	for _, q := range out.questions {
		c.host.Send(&q.batch)
		spareQuestions.Put(q)
	}
	prefetch.Each(out.confirmed, 2, func(read **unsettled, depth int) {
		if depth == 0 {
			prefetch.Value(*read)
		} else {
			(*read).Call.Arena.Prefetch(false)
		}
	}, func(read **unsettled) {
		c.release(*read)
		out.replies.Add((*read).Call, (*read).Response)
	})
	out.replies.Send()
	for _, read := range out.refused {
		r := read.Replica
		c.release(read)
		c.env.Counters.Refused.Add(1)
		why := cmp.Or(r.Raft().Tally().Wait().Why, "no majority confirmed that this replica still leads")
		read.Call.Refuse(seampb.Error_UNAVAILABLE, c.env.Directory.Lookup(read.Call.Request.Key()), "range %d: %s", r.RangeID(), why)
		c.host.CheckLeadership(r)
	}
	for _, settled := range [...][]*unsettled{out.confirmed, out.refused} {
		for _, read := range settled {
			read.Held, read.members = Held{}, nil
		}
		c.spareReads.Put(settled...)
	}
	for _, r := range out.suspects {
		c.host.CheckLeadership(r)
	}
	if out.wake {
		c.host.Wake()
	}
}
