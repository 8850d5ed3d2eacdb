package readindex

import (
	"cmp"
	"slices"
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

// outcome is what is left to do once the confirmer is unlocked.
type outcome struct {
	questions          []*question
	confirmed, refused []*Read
	// suspects may have been deposed. wake is set if Chase has a new time.
	suspects []*replica.Replica
	wake     bool
}

// count takes one voter's word on a read, which has no incarnation if it is a refusal.
// It reports false if the read needed the word, and it did not count.
func (out *outcome) count(read *Read, word raftgroup.Sender) bool {
	if read.settled {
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

func (out *outcome) settle(read *Read) {
	switch members := read.members; {
	case members.Majority(read.confirmedBy):
		read.settled, out.confirmed = true, append(out.confirmed, read)
	case !members.Majority(read.confirmedBy | read.unanswered):
		read.settled, out.refused = true, append(out.refused, read)
	}
}

// dropIfOutdated refuses a read that a voter has denied, once its replica has moved on too. Doing it
// again is then quicker than waiting for the other voter, which may be paused. It reports whether the read is settled.
func (out *outcome) dropIfOutdated(read *Read) bool {
	if read.settled {
		return true
	}
	if v := read.Replica.View(); v.State != lifecycle.Live || v.Term != read.View.Term || v.Members != read.View.Members {
		read.settled, out.refused = true, append(out.refused, read)
	}
	return read.settled
}

// giveUp takes one voter's silence on some reads.
func (out *outcome) giveUp(store uint64, reads []*Read) {
	for _, read := range reads {
		before := len(out.refused)
		if out.count(read, raftgroup.Sender{Store: store}); len(out.refused) > before {
			read.Replica.Requests().NoteTimeout()
		}
	}
}

var spareReplies = sync.Pool{New: func() any { return new(admission.Replies) }}

// carryOut lets go of each response, since a round that nobody answers keeps its reads.
func (c *Confirmer) carryOut(out *outcome) {
	for _, q := range out.questions {
		c.host.Send(&q.batch)
		spareQuestions.Put(q)
	}
	if len(out.confirmed) > 0 {
		replies := spareReplies.Get().(*admission.Replies)
		prefetch.Each(out.confirmed, 2, func(read **Read, depth int) {
			if depth == 0 {
				prefetch.Value((*read).unsettled)
			} else {
				(*read).Call.Arena.Prefetch(false)
			}
		}, func(read **Read) {
			c.release(*read)
			replies.Add((*read).Call, (*read).Response)
		})
		replies.Send()
		spareReplies.Put(replies)
	}
	for _, read := range out.refused {
		r := read.Replica
		c.release(read)
		c.env.Counters.Refused.Add(1)
		why := cmp.Or(r.Raft().Tally().Wait().Why, "no majority confirmed that this replica still leads")
		read.Call.Refuse(seampb.Error_UNAVAILABLE, c.env.Directory.Lookup(read.Call.Request.Key()), "range %d: %s", r.RangeID(), why)
		c.host.CheckLeadership(r)
	}
	for _, settled := range [...][]*Read{out.confirmed, out.refused} {
		for group := range slices.Chunk(settled, prefetch.Group) {
			spent := make([]*unsettled, 0, prefetch.Group)
			for _, read := range group {
				read.Held = Held{}
				spent, read.unsettled = append(spent, read.unsettled), nil
			}
			spareReads.Put(spent...)
		}
	}
	for _, r := range out.suspects {
		c.host.CheckLeadership(r)
	}
	if out.wake {
		c.host.Wake()
	}
}
