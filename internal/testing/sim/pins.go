package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// FirstPinSeed and the billion seeds after it have pins on history, and settings that change.
const FirstPinSeed = 14_000_000_000

// FirstCursorSeed begins the second half of those, whose pins are cursors on spans.
const FirstCursorSeed = FirstPinSeed + 500_000_000

const (
	pinnedReads = "reads at a pin"
	pinsReached = "pins that collection ran into"
)

func (c *Cluster) askSystem(op *seampb.SystemOp, then func(system.Records, bool)) *Call {
	request := &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SYSTEM, System: op}}
	return c.Do(request, 2*time.Second, func(r *seampb.Response) { then(r.System, r.Error == nil) })
}

// poll renews the store's copy of the system keyspace, as its node would. Now and then it lets the copy grow stale.
func (p *process) poll() {
	c := p.c
	askedAt, _ := p.store.Time()
	c.askSystem(p.store.SystemPoll(), func(records system.Records, ok bool) {
		c.clients.active++
		p.offer(otherWork, func() {
			if ok {
				_ = p.store.AdoptSystem(records, askedAt) // the store reports a failed disk itself
			}
			pause := system.PollEvery(p.store.Nodes(), p.store.Settings().HistoryKeep)
			if c.chance(0.01) {
				pause = c.between(time.Second, 15*time.Second)
			}
			p.after(pause, otherWork, p.poll)
		})
	})
	c.clients.active-- // polls go on in a cluster that has settled
}

// A pinner creates pins, reads at them, and drops them. It also changes history.keep.
type pinner struct {
	*workload
	// live pins are known to have been created, and nothing has begun to end them. announced ones have been given to readers.
	live, announced []*seampb.Pin
	made            int
	// spans has those of the pins that are cursors.
	spans map[*seampb.Pin]keys.Span
}

func (w *workload) startPins() {
	p := &pinner{workload: w, spans: map[*seampb.Pin]keys.Span{}}
	w.repeat(1500*time.Millisecond, func() { p.change(pick(w.c, p.create, p.changeKeep)) })
	w.repeat(2*w.reads, p.read)
	w.repeat(100*time.Millisecond, p.checkThresholds)
}

// change reads the records, for a step that updates them.
func (p *pinner) change(step func(*system.Copy)) { p.update(nil, step) }

func (p *pinner) update(put *seampb.SystemUpdate_Put, then func(*system.Copy)) {
	op := &seampb.SystemOp{Prefixes: []string{""}}
	if put != nil {
		op.Update = &seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{put}}
	}
	p.c.askSystem(op, func(records system.Records, ok bool) {
		if state, err := system.Decode(records); err != nil {
			p.c.Failf("the system records: %w", err)
		} else if ok && then != nil {
			then(state)
		}
	})
}

func (p *pinner) changeKeep(state *system.Copy) {
	set := &seampb.ClusterSettings{Assignments: []string{"history.keep=" + pick(p.c, "1s", "2s", "10s")}}
	p.update(state.Records.Replace(system.SettingsKey, wire.Encode(set)), nil)
}

func (p *pinner) create(state *system.Copy) {
	c, now := p.c, p.c.Clock()
	p.made++
	pin := &seampb.Pin{Name: fmt.Sprint(c.now, p.made), Timestamp: now - int64(pick(c, 0, c.between(time.Second, 12*time.Second))), Created: now}
	lasts := c.between(5*time.Second, 25*time.Second)
	pin.Expires = now + int64(lasts+2*time.Second) // clocks differ
	put, err := state.AddPin(pin)
	if c.config.Seed/1e8 >= FirstCursorSeed/1e8 && c.config.Seed/1e9 == FirstPinSeed/1e9 {
		cursor := &seampb.Cursor{Name: pin.Name, Timestamp: pin.Timestamp, Ttl: pin.Expires - pin.Timestamp}
		cursor.Start, cursor.End = p.span()
		p.spans[pin] = cursor.Span()
		put, err = state.PutCursor(cursor)
	}
	if err != nil {
		return
	}
	endsAt := c.now + lasts
	p.update(put, func(after *system.Copy) {
		if after.Pin(pin.Name) == nil && after.Cursors.Named(pin.Name) == nil || c.now >= endsAt {
			return
		}
		p.live = append(p.live, pin)
		c.After(system.AnnounceAfter(pin, c.Clock(), len(c.Nodes)), func() { p.announced = append(p.announced, pin) })
		c.After(endsAt-c.now, func() { p.end(pin) })
	})
}

// end drops a pin, or leaves it to expire.
func (p *pinner) end(pin *seampb.Pin) {
	p.live = slices.DeleteFunc(p.live, pin.EqualVT)
	if !p.stopped && p.c.chance(0.5) {
		p.change(func(state *system.Copy) {
			if put, err := state.DropPin(pin.Name); err == nil {
				p.update(put, nil)
			} else if state.Cursors.Named(pin.Name) != nil {
				p.update(state.DropCursor(pin.Name), nil)
			}
		})
	}
}

// read has the oracle judge the answer, like any other's.
func (p *pinner) read() {
	p.announced = slices.DeleteFunc(p.announced, func(pin *seampb.Pin) bool { return !slices.Contains(p.live, pin) })
	if len(p.announced) == 0 {
		return
	}
	pin := pick(p.c, p.announced...)
	read := &seampb.Read{Mode: seampb.Read_AT, Shape: seampb.Read_SCAN, Timestamp: pin.Timestamp}
	if span, isCursor := p.spans[pin]; isCursor {
		read.Key, read.End = span.Start, span.End
	} else {
		read.Key, read.End = p.span()
	}
	p.c.Do(&seampb.Request{Read: read}, p.drawTimeout(), func(r *seampb.Response) {
		if r.Error == nil {
			p.c.counts.note(pinnedReads)
		} else if r.Error.Code == seampb.Error_TOO_OLD && slices.Contains(p.live, pin) {
			p.c.Failf("a read at the pin %v was refused as too old", pin)
		}
	})
}

func (p *pinner) checkThresholds() {
	for _, n := range p.c.running() {
		for _, info := range n.Store().Replicas() {
			for _, pin := range p.live {
				if info.GetRoute().GetRange() != nil && p.spans[pin].Intersect(info.Route.Range.Span()).Empty() {
					continue
				} else if info.GcThreshold > pin.Timestamp {
					p.c.Failf("%s has collected range %d up to %d, past the pin %v", n.Name, info.Route.Range.Id, info.GcThreshold, pin)
				} else if info.GcThreshold == pin.Timestamp {
					p.c.counts.note(pinsReached)
				}
			}
		}
	}
}
