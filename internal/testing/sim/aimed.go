package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/wire"
)

// An aimed kill looks for anything that leaves a store before what it relies on is durable (R34, R35).
//
// It stalls a victim's log or its engine's syncs, so that the victim runs ahead of its disk, and waits for
// it to send or be sent a certain kind of packet. The victim is then killed, and started again at once.
// The others' logs stall from that packet on, so their answers meet the victim's next process. No disk
// loses anything that it had synced. It knows nothing of the protocol but the names of its packets.
type aimedKill struct {
	*storm
	victim *Node
	tasks  []store.Task
	// stalled is the victim's stall, once that has begun.
	stalled *Hold
	// recent holds the last few messages that the victim has sent.
	recent []sentPacket
}

type sentPacket struct {
	Packet
	at time.Duration
}

var (
	logWork = Work{Task: store.TaskLog.String(), Loop: -1}
	// aimedSteps are the steps of splits, merges, moves and snapshots, as kindsOf names them.
	aimedSteps = []string{
		"entry split", "entry settle_split", "entry close_split", "entry begin", "entry freeze", "control frozen", "entry commit",
		"entry ADD_LEARNER", "entry ENTER_JOINT", "entry LEAVE_JOINT", "entry REMOVE_LEARNER", "entry record", "snapshot's end", "snapshot INSTALLED",
	}
)

// kindsOf names a packet, and each change that it carries.
func kindsOf(b *wire.Batch) (kinds []string) {
	addFields := func(prefix string, m protoreflect.Message) {
		m.Range(func(f protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
			kinds = append(kinds, prefix+string(f.Name()))
			return true
		})
	}
	switch {
	case b.Transfer.GetLast():
		return []string{"snapshot's end"}
	case b.Transfer != nil:
		return []string{"snapshot " + b.Transfer.Kind.String()}
	case len(b.Messages) == 0:
		return nil
	}
	m := b.Messages[0]
	if m.Control != nil {
		addFields("control ", m.Control.ProtoReflect())
	}
	for _, e := range m.Entries {
		if change, _ := raftgroup.ChangeIn(e); change.GetMembers() != nil {
			kinds = append(kinds, "entry "+change.Members.Kind.String())
		} else if change != nil {
			addFields("entry ", change.ProtoReflect())
		}
	}
	return append(kinds, m.Kind.String())
}

// pickTarget picks the kind of packet that all of a storm's kills wait for.
func pickTarget(c *Cluster) string {
	message := wire.Message_Kind(c.rnd.IntN(len(wire.Message_Kind_name))).String()
	return pick(c, message, message, pick(c, aimedSteps...))
}

func (n *Node) stall(tasks ...store.Task) *Hold {
	return n.Hold(func(w Work) bool {
		return slices.ContainsFunc(tasks, func(t store.Task) bool { return w.Task == t.String() })
	})
}

// aimKill is a fault that ends by itself. One is under way at a time.
func (s *storm) aimKill(victim *Node) func() {
	c := s.c
	if victim.process == nil || s.aiming != nil {
		return nil
	}
	log, sync := []store.Task{store.TaskLog}, []store.Task{store.TaskSync}
	k := &aimedKill{storm: s, victim: victim, tasks: pick(c, log, log, sync, slices.Concat(log, sync))}
	if c.chance(0.7) { // this keeps the victim from whatever waits for it, so some stalls begin only at the packet
		k.stalled = victim.stall(k.tasks...)
	}
	if others := k.others(); len(others) > 0 && c.chance(0.7) { // something for the victim to react to
		s.after(c.between(100*time.Millisecond, 400*time.Millisecond), func() { k.bounce(pick(c, others...), s.anyCrash()) })
	}
	struck, sends := false, !slices.Contains(aimedSteps, s.target) || c.chance(0.6)
	s.after(c.between(500*time.Millisecond, 1500*time.Millisecond), func() {
		if struck {
			return
		}
		if s.aiming = nil; k.stalled != nil {
			k.stalled.Release()
		}
	})
	from := c.now + c.between(10*time.Millisecond, 100*time.Millisecond)
	k.watchFor(func(p Packet) {
		if c.now >= from && sends == (p.From == victim) && slices.Contains(kindsOf(p.Batch), s.target) && !struck {
			struck = true
			k.fire(p)
		} else if p.From == victim && len(p.Batch.Messages) > 0 {
			p.Batch = p.Batch.CloneVT()
			k.recent = append(k.recent[max(0, len(k.recent)-256):], sentPacket{p, c.now})
		}
	})
	return func() {}
}

// aim shows a batch to the kill that is under way, if one is.
func (s *storm) aim(p Packet) {
	if s.aiming != nil {
		s.aiming(p)
	}
}

// watchFor shows each packet to or from the victim.
func (k *aimedKill) watchFor(see func(Packet)) {
	k.aiming = func(whole Packet) {
		if whole.From == k.victim || whole.To == k.victim {
			for _, p := range whole.parts() {
				see(p)
			}
		}
	}
}

func (k *aimedKill) others() []*Node {
	return slices.DeleteFunc(k.members(), func(n *Node) bool { return n == k.victim })
}

// bounce restarts a node at once, unless another fault is keeping it down.
func (k *aimedKill) bounce(n *Node, how Crash) {
	if n.process != nil {
		n.Crash(how)
		k.after(k.c.between(time.Millisecond, 30*time.Millisecond), func() { k.restart(n) })
	}
}

func (k *aimedKill) fire(p Packet) {
	c := k.c
	c.Logf("aiming at %s, for %s", k.victim.Name, p)
	c.counts.fault("kill at an aimed packet")
	if k.aiming = func(Packet) {}; k.stalled == nil {
		k.stalled = k.victim.stall(k.tasks...)
	}
	sameRange := func(o Packet) bool {
		return len(p.Batch.Messages) > 0 && len(o.Batch.Messages) > 0 && o.Batch.Messages[0].Range == p.Batch.Messages[0].Range
	}
	p.Batch = p.Batch.CloneVT()
	var stalls []*Hold
	release := func() {
		for _, h := range stalls {
			k.after(c.between(200*time.Microsecond, 20*time.Millisecond), h.Release)
		}
		stalls = nil
	}
	if p.From == k.victim && c.chance(0.7) {
		for _, n := range k.others() {
			stalls = append(stalls, n.stall(store.TaskLog))
		}
		for _, old := range k.recent { // as if it had asked again
			if sameRange(old.Packet) && old.at > c.now-300*time.Millisecond {
				c.Repeat(old.Packet)
			}
		}
	}
	k.after(c.between(100*time.Microsecond, pick(c, 2*time.Millisecond, 10*time.Millisecond, 100*time.Millisecond)), func() {
		k.kill()
		if c.chance(0.7) { // the answers come when the next process speaks of the same range
			k.watchFor(func(o Packet) {
				if o.From == k.victim && sameRange(o) {
					release()
				}
			})
		}
		k.after(c.between(100*time.Millisecond, time.Second), func() {
			release()
			k.aiming = nil
		})
	})
}

func (k *aimedKill) kill() {
	c, how := k.c, k.anyCrash()
	if k.bounce(k.victim, how); c.chance(0.15) { // its next process is cut short too
		k.after(c.between(30*time.Millisecond, 300*time.Millisecond), func() {
			k.bounce(k.victim, how)
			k.stalled.Release()
		})
	} else {
		k.stalled.Release()
	}
	for _, n := range k.others() {
		if c.chance(0.1) {
			k.bounce(n, how)
		}
	}
}
