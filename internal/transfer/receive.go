package transfer

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/staging"
	"github.com/seamkv/seam/internal/wire"
)

// Installer is the store that snapshots are for. It calls done once, on the loop.
type Installer interface {
	// Check says whether the snapshot could be installed as things stand.
	Check(h *wire.SnapshotHeader, done func(error))
	// Install checks again, and installs. It borrows the staged data until done.
	Install(h *wire.SnapshotHeader, staged *staging.Snapshot, done func(error))
}

// Receiver receives a store's snapshots.
type Receiver struct {
	host      Host
	area      *staging.Area
	installer Installer
	active    []*incoming
	slots     slots

	// Refused counts snapshots that were offered and not installed.
	Refused atomic.Uint64
}

// incoming is the one owner of a snapshot's staged data, from the first byte to
// end (R13). While the data is lent out, to be added to or installed, nothing
// can end it: not a timeout, the sender, nor a later snapshot of the same range.
type incoming struct {
	from, id uint64
	header   *wire.SnapshotHeader
	staged   *staging.Snapshot
	sequence uint64
	lent     bool
	deadline time.Duration
}

var (
	errMalformed = errors.New("malformed header")
	errNoSlot    = errors.New("too many snapshots at once")
	errStalled   = errors.New("the sender went quiet")
)

// NewReceiver returns an idle Receiver.
func NewReceiver(host Host, area *staging.Area, installer Installer) *Receiver {
	return &Receiver{host: host, area: area, installer: installer}
}

// Step takes a sender's message.
func (r *Receiver) Step(from uint64, m *wire.Transfer) {
	i := slices.IndexFunc(r.active, func(t *incoming) bool { return t.id == m.Id && t.from == from })
	if i < 0 {
		if m.Kind == wire.Transfer_OFFER {
			r.consider(&incoming{from: from, id: m.Id, header: m.Header})
		}
		return
	}
	switch t := r.active[i]; {
	case t.lent:
	case m.Kind == wire.Transfer_CANCEL:
		r.end(t, errStalled)
	case m.Kind == wire.Transfer_CHUNK && m.Sequence == t.sequence:
		r.stage(t, m)
	}
}

func (r *Receiver) consider(t *incoming) {
	h := t.header
	if !h.WellFormed() {
		r.verdict(t, errMalformed)
		return
	}
	if !r.slots.take(t.bytes(), 2) {
		r.verdict(t, errNoSlot)
		return
	}
	r.active, t.lent = append(r.active, t), true
	r.installer.Check(h, func(err error) {
		if err == nil {
			t.staged, err = r.area.Begin(h.Layout.Range.Span(), t.bytes())
		}
		r.askForMore(t, err)
	})
}

func (t *incoming) bytes() int64 {
	return max(0, t.header.Progress.StoredBytes)
}

func (r *Receiver) askForMore(t *incoming, err error) {
	if err != nil {
		r.end(t, err)
		return
	}
	t.lent, t.deadline = false, r.host.Now()+stallTimeout
	r.host.Send(t.from, &wire.Transfer{Kind: wire.Transfer_NEXT, Id: t.id, Sequence: t.sequence})
}

func (r *Receiver) stage(t *incoming, m *wire.Transfer) {
	t.lent = true
	t.sequence++
	if m.Header != nil {
		t.header.Tombstones = append(t.header.Tombstones, m.Header.Tombstones...)
		r.askForMore(t, nil)
		return
	}
	var err error
	r.host.Go(func() {
		if err = t.staged.Add(m.Chunk); err == nil && m.Last {
			err = t.staged.Finish()
		}
	}, func() {
		if err == nil && m.Last {
			r.installer.Install(t.header, t.staged, func(err error) { r.end(t, err) })
		} else {
			r.askForMore(t, err)
		}
	})
}

// end is the one way out for a transfer that has a slot.
func (r *Receiver) end(t *incoming, err error) {
	t.lent = true
	finish := func() {
		r.active = slices.DeleteFunc(r.active, func(other *incoming) bool { return other == t })
		r.slots.release(t.bytes())
		r.verdict(t, err)
	}
	if t.staged == nil || err == nil { // installing has used the data up
		finish()
	} else {
		r.host.Go(t.staged.Discard, finish)
	}
}

func (r *Receiver) verdict(t *incoming, err error) {
	m := &wire.Transfer{Kind: wire.Transfer_INSTALLED, Id: t.id}
	if err != nil {
		r.Refused.Add(1)
		m.Kind, m.Reason = wire.Transfer_REFUSED, err.Error()
	}
	r.host.Send(t.from, m)
}

// Tick drops the transfers that have stalled.
func (r *Receiver) Tick() {
	for _, t := range slices.Clone(r.active) {
		if !t.lent && r.host.Now() >= t.deadline {
			r.end(t, errStalled)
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
			t.staged.Discard()
		}
	}
}
