package raftgroup

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// frameBytes is the size at which a frame takes no more appends.
	frameBytes = 1 << 20
	// maxIdleRecords is how many appends a link that has none keeps room for.
	maxIdleRecords = 1024
)

// A Link joins a worker to one worker of one boot of another store. It carries the appends of all the
// ranges that those two share, one frame for each round, and it keeps the time for them all.
//
// The sender numbers its appends, and both ends remember what each number stands for. An acknowledgement
// or a notice of a commit is then only that number, and those of a whole frame are one run of numbers (R40).
// Each number still means one message of plain Raft, about one range, and is taken as that message.
// No number says anything of another, so a frame may be lost, repeated or late like any message.
//
// link_leader.go is the leaders' end, and link_follower.go the followers'. A Link belongs to its worker.
type Link struct {
	Peer Sender
	// Queued is the worker's mark that the link is in its list.
	Queued bool

	host LinkHost
	// open is the frame that is being filled. It has been given to the host if left is set.
	open wire.Frame
	left bool
	sending
	taking
}

// LinkHost is a link's worker.
type LinkHost interface {
	Now() time.Duration
	// NextNumber counts the appends of all its links, from 1.
	NextNumber() *uint64
	// SendFrame sends a frame at the next flush, and PromiseFrame once all that is logged by then is durable (R34).
	// Neither reaches any process but the link's (R35). A promised frame is the host's to release.
	SendFrame(*Link, *wire.Frame)
	PromiseFrame(*Link, *wire.Frame)
}

// NewLink returns a link from one worker to another. It begins after every number that its worker has given out,
// so an answer to an earlier link with the same process finds nothing in this one.
func NewLink(host LinkHost, peer Sender, fromWorker, toWorker uint32) *Link {
	l := &Link{Peer: peer, host: host, sending: sending{first: *host.NextNumber()}}
	l.open.FromWorker, l.open.ToWorker = fromWorker, toWorker
	return l
}

// frame returns the one that is being filled.
func (l *Link) frame() *wire.Frame {
	f := &l.open
	if l.left {
		f.First, f.Appends, f.Committed, f.Kept, l.left = 0, f.Appends[:0], f.Committed[:0], f.Kept[:0], false
	}
	return f
}

// Flush hands the host what the link has to say, which must be encoded before the link is used again.
// It returns when it must next be called, or 0 if the link waits for nothing.
func (l *Link) Flush() (due time.Duration) {
	now, f := l.host.Now(), l.frame()
	if len(l.acks) > 0 {
		answer := wire.NewFrame()
		answer.FromWorker, answer.ToWorker, answer.Acked = f.FromWorker, f.ToWorker, append(answer.Acked, l.acks...)
		l.host.PromiseFrame(l, answer)
		l.acks = l.acks[:0]
	}
	if due := l.reviewDue(); len(f.Appends) > 0 || due != 0 && now >= due { // notices alone are in no hurry
		l.review(now, f)
	}
	if l.left = len(f.Appends)+len(f.Committed)+len(f.Kept) > 0; l.left {
		l.host.SendFrame(l, f)
	} else if cap(f.Appends) > frameBytes/16 && len(l.sent) == 0 {
		f.Appends = nil
	}
	l.forgetSent(now)
	l.sweep(now)
	return earliest(l.reviewDue(), l.forgetDue(), l.sweepDue())
}

// Step takes the acknowledgements and notices in a frame from the link's peer.
func (l *Link) Step(f *wire.Frame) {
	for lo, hi := range wire.Runs(f.Acked).All {
		l.takeAcks(lo, hi)
	}
	for lo, hi := range wire.Runs(f.Committed).All {
		l.takeNotices(lo, hi, false)
	}
	for lo, hi := range wire.Runs(f.Kept).All {
		l.takeNotices(lo, hi, true)
	}
}

// An extent is what an append's number stands for: the log of a range's leader in a term, up to an index.
type extent struct {
	g *Group
	// replica is the one at the other end.
	replica, term, last uint64
	at                  time.Duration
}

// dropFront drops a list's first n records if they are half of it, and returns how many it dropped.
func dropFront[T any](records *[]T, n int) int {
	switch all := *records; {
	case n == len(all) && cap(all) > maxIdleRecords:
		*records = nil
	case 2*n >= len(all):
		*records = slices.Delete(all, 0, n)
	default:
		return 0
	}
	return n
}

// earliest passes over the times that are 0.
func earliest(times ...time.Duration) (first time.Duration) {
	for _, t := range times {
		if t != 0 && (first == 0 || t < first) {
			first = t
		}
	}
	return first
}
