package transfer

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/kv/snapshot/staging"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Installer is the store that snapshots are for. It calls done once, on the loop.
type Installer interface {
	// Check says whether the snapshot could be installed as things stand.
	Check(h *wire.SnapshotHeader, done func(error))
	// Install checks again, and installs. It borrows the staged data until done.
	Install(h *wire.SnapshotHeader, staged *staging.Snapshot, done func(error))
	// Compares reports whether the snapshot needs a Witness.
	Compares(h *wire.SnapshotHeader) bool
	// Witness pins the data that the snapshot would replace. It calls pinned on any goroutine.
	Witness(h *wire.SnapshotHeader, pinned func(Witness))
}

// A Witness is shown each chunk of a snapshot, and may object with mvcc.ErrDiffers. It must be closed.
type Witness interface {
	Add(chunk []byte) error
	Close()
}

// Receiver receives a store's snapshots.
type Receiver struct {
	host      Host
	area      *staging.Area
	installer Installer
	// active is in the order of turn.
	active []*incoming
	slots  [priorities]slots
	window window
	// overdue are the last few transfers that were given up on while a chunk was owed.
	overdue []*incoming
	// patience is how long one step of its own may take before it stops asking the sender to wait.
	// It follows the disk, so that only a step that hangs, and never one that is just slow, is given up on for good.
	patience time.Duration

	// Refused counts snapshots that were offered and not installed.
	Refused atomic.Uint64
}

// incoming is the one owner of a snapshot's staged data, from the first byte to
// end (R13). While the data is lent out, to be added to or installed, nothing
// can end it: not a timeout, the sender, nor a later snapshot of the same range.
type incoming struct {
	from, id uint64
	header   *wire.SnapshotHeader
	// compared is settled before the first chunk, since a witness must see them all.
	compared bool
	staged   *staging.Snapshot
	witness  Witness
	sequence uint64
	lent     bool
	deadline time.Duration
	// lentAt is when its present step began, and slowest is the longest that one has taken.
	lentAt, slowest time.Duration

	priority Priority
	// bytes is the most that it holds, and received how much has come.
	bytes, received int64
	// turn is when it was offered, and later for a lower priority. The earliest goes first.
	turn time.Duration
	// asked is the size of the chunk that is owed, or 0.
	asked           int64
	askedAt, toldAt time.Duration
	// One chunk travels while the last is staged. following is set during a step that another chunk follows, and early is that chunk once it has come.
	following bool
	early     *wire.Transfer
}

// wantsChunk reports whether it has room for another, and has not asked for it.
func (t *incoming) wantsChunk() bool {
	return (!t.lent || t.following) && t.staged != nil && t.asked == 0 && t.early == nil
}

// inLine reports whether it is waiting for room in the budget.
func (t *incoming) inLine() bool { return !t.lent && t.staged == nil }

func (t *incoming) dismissWitness() {
	if t.witness != nil {
		t.witness.Close()
		t.witness = nil
	}
}

func (t *incoming) discard() {
	t.dismissWitness()
	t.staged.Discard()
}

const (
	// yieldsFor is how long a snapshot lets those of the next higher priority pass it.
	yieldsFor     = 30 * time.Second
	leastPatience = 15 * time.Second
	maxOverdue    = 64
	never         = time.Duration(math.MaxInt64)
)

var (
	errMalformed = errors.New("malformed header")
	errNoSlot    = errors.New("too many snapshots at once")
	errNoRoom    = errors.New("the disk has no room for it")
	errStalled   = errors.New("the sender went quiet")
)

// NewReceiver returns an idle Receiver.
func NewReceiver(host Host, area *staging.Area, installer Installer) *Receiver {
	return &Receiver{host: host, area: area, installer: installer, window: newWindow(), patience: leastPatience}
}

// Step takes a sender's message.
func (r *Receiver) Step(from uint64, m *wire.Transfer) {
	named := func(t *incoming) bool { return t.id == m.Id && t.from == from }
	i := slices.IndexFunc(r.active, named)
	if i < 0 {
		if m.Kind == wire.Transfer_OFFER {
			r.consider(&incoming{from: from, id: m.Id, header: m.Header, bytes: max(m.Bytes, 0)})
		} else if late := slices.IndexFunc(r.overdue, named); late >= 0 && m.Kind == wire.Transfer_CHUNK {
			r.window.arrived(0, r.host.Now()-r.overdue[late].askedAt)
			r.overdue = slices.Delete(r.overdue, late, late+1)
		}
		return
	}
	switch t := r.active[i]; {
	case m.Kind == wire.Transfer_CANCEL && !t.lent:
		r.end(t, errStalled)
	case m.Kind == wire.Transfer_CHUNK && m.Sequence == t.sequence && t.asked > 0:
		size := int64(len(m.Chunk) + len(m.Header.GetAttachment()))
		r.window.arrived(size, r.host.Now()-t.askedAt)
		t.early, t.asked, t.deadline, t.sequence, t.received = m, 0, never, t.sequence+1, t.received+size
		if !t.lent {
			r.stage(t)
		}
	}
}

func (r *Receiver) consider(t *incoming) {
	h := t.header
	if !h.WellFormed() {
		r.verdict(t, errMalformed)
		return
	}
	t.priority = PriorityOf(h.RangeState.Range.Replica(h.To), h.Needed)
	if !r.slots[t.priority].take(t.bytes, 2) {
		r.verdict(t, errNoSlot)
		return
	}
	now := r.host.Now()
	t.toldAt, t.lentAt, t.deadline, t.turn = now, now, never, now+time.Duration(t.priority)*yieldsFor
	r.active, t.lent = append(r.active, t), true
	slices.SortStableFunc(r.active, func(a, b *incoming) int { return cmp.Compare(a.turn, b.turn) })
	r.installer.Check(h, func(err error) {
		if t.compared = r.installer.Compares(h); err == nil {
			err = r.reserve(t)
		}
		// One of each priority waits in line, and nothing later gets room before it. So a large
		// snapshot is not starved by a stream of small ones, and few senders are held up.
		if errors.Is(err, staging.ErrFull) && !slices.ContainsFunc(r.active, func(o *incoming) bool { return o.inLine() && o.priority == t.priority }) {
			err = nil
		}
		r.resume(t, err)
	})
}

// reserve gets a snapshot its room on the disk and in the budget.
func (r *Receiver) reserve(t *incoming) (err error) {
	if !r.area.DiskHasRoom(t.bytes, t.shareOfReserve()) {
		return errNoRoom
	}
	if slices.ContainsFunc(r.active[:slices.Index(r.active, t)], (*incoming).inLine) {
		return staging.ErrFull
	}
	t.staged, err = r.area.Begin(t.header.RangeState.Range.Span(), t.bytes)
	return err
}

// shareOfReserve is how much of a full disk's reserve the snapshot may use.
func (t *incoming) shareOfReserve() float64 {
	switch {
	case t.header.Pressing: // its range commits nothing until then
		return 3.0 / 4
	case t.priority <= ForVoter:
		return 1.0 / 3
	}
	return 0
}

// resume takes a transfer back from whoever it was lent to.
func (r *Receiver) resume(t *incoming, err error) {
	if r.timeStep(t); err != nil {
		r.end(t, err)
		return
	}
	if t.lent, t.following = false, false; t.early != nil {
		r.stage(t)
	} else {
		r.advance()
	}
}

// timeStep is called when a step of the receiver's own has ended.
func (r *Receiver) timeStep(t *incoming) {
	now := r.host.Now()
	t.slowest, t.lentAt = max(t.slowest, now-t.lentAt), now
	r.patience = max(r.patience, 2*t.slowest)
}

// advance lets in those in line who now fit, and asks for the chunks that the window allows.
func (r *Receiver) advance() {
	for _, t := range slices.Clone(r.active) {
		if t.inLine() {
			if err := r.reserve(t); err != nil && !errors.Is(err, staging.ErrFull) {
				r.end(t, err)
			}
		}
	}
	var owed int64
	for _, t := range r.active {
		owed += t.asked
	}
	chunk, open := r.window.chunkBytes(), true
	for _, t := range r.active {
		if !t.wantsChunk() {
			continue
		}
		size := max(min(t.bytes-t.received, chunk), 1)
		// Each sender is owed one, so that a slow one cannot keep the window to itself.
		open = open && owed+size <= r.window.bytes
		if !open && slices.ContainsFunc(r.active, func(o *incoming) bool { return o.from == t.from && o.asked > 0 }) {
			continue
		}
		now := r.host.Now()
		owed += size
		t.asked, t.askedAt, t.toldAt, t.deadline = size, now, now, min(t.deadline, now+r.window.timeout)
		r.host.Send(t.from, &wire.Transfer{Kind: wire.Transfer_NEXT, Id: t.id, Sequence: t.sequence, Bytes: chunk})
	}
}

// stage begins on the chunk that has come.
func (r *Receiver) stage(t *incoming) {
	m := t.early
	t.lent, t.lentAt, t.early = true, r.host.Now(), nil
	if m.Header != nil {
		t.header.Attachment = append(t.header.Attachment, m.Header.Attachment...)
		r.resume(t, nil)
		return
	}
	t.following = !m.Last
	if r.advance(); !t.compared || t.witness != nil {
		r.add(t, m)
		return
	}
	r.installer.Witness(t.header, func(w Witness) {
		t.witness = w // at once, so that Close finds it even if the loop never runs again
		r.host.Post(func() { r.add(t, m) })
	})
}

func (r *Receiver) add(t *incoming, m *wire.Transfer) {
	var err error
	r.host.Go(func() {
		if err = t.staged.Add(m.Chunk); err == nil && t.witness != nil {
			err = t.witness.Add(m.Chunk)
		}
		if err == nil && m.Last {
			t.dismissWitness()
			err = t.staged.Finish()
		}
	}, func() {
		if err == nil && m.Last {
			r.install(t)
		} else {
			r.resume(t, err)
		}
	})
}

func (r *Receiver) install(t *incoming) {
	r.timeStep(t)
	r.installer.Install(t.header, t.staged, func(err error) {
		if r.timeStep(t); err == nil {
			r.patience = max(leastPatience, 2*t.slowest)
		}
		r.end(t, err)
	})
}

// end is the one way out for a transfer that has a slot.
func (r *Receiver) end(t *incoming, err error) {
	t.lent, t.following, t.asked, t.early = true, false, 0, nil
	finish := func() {
		r.active = slices.DeleteFunc(r.active, func(other *incoming) bool { return other == t })
		r.slots[t.priority].release(t.bytes)
		r.verdict(t, err)
		r.advance()
	}
	if t.staged == nil || err == nil { // installing has used the data up
		finish()
	} else {
		r.host.Go(t.discard, finish)
	}
}

func (r *Receiver) verdict(t *incoming, err error) {
	m := &wire.Transfer{Kind: wire.Transfer_INSTALLED, Id: t.id}
	if err != nil {
		r.Refused.Add(1)
		m.Kind, m.Reason = wire.Transfer_REFUSED, err.Error()
		m.NoRoom, m.Differs = errors.Is(err, errNoRoom), errors.Is(err, mvcc.ErrDiffers)
	}
	r.host.Send(t.from, m)
}

// Tick drops the transfers that have stalled, and keeps the others' senders from doing so.
func (r *Receiver) Tick() {
	for _, t := range slices.Clone(r.active) {
		if !t.lent && r.host.Now() >= t.deadline {
			if t.asked > 0 {
				r.window.stalled()
				r.overdue = append(r.overdue[max(0, len(r.overdue)+1-maxOverdue):], &incoming{from: t.from, id: t.id, askedAt: t.askedAt})
			}
			r.end(t, errStalled)
		} else if hung := t.lent && r.host.Now() >= t.lentAt+r.patience; !hung && r.host.Now() >= t.toldAt+waitEvery {
			t.toldAt = r.host.Now()
			r.host.Send(t.from, &wire.Transfer{Kind: wire.Transfer_WAIT, Id: t.id})
		}
	}
}

// Lost has the next Tick end the transfers from a store that has fallen silent or restarted.
func (r *Receiver) Lost(store uint64) {
	for _, t := range r.active {
		if t.from == store {
			t.deadline = 0
		}
	}
}

// Close discards all staged data. No work may be running.
func (r *Receiver) Close() {
	for _, t := range r.active {
		if t.staged != nil {
			t.discard()
		}
	}
}
