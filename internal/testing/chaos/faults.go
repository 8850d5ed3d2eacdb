package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// strike is one use of a fault, which undoes itself before it returns.
type strike struct {
	*run
	*rand.Rand
	// nodes is the whole cluster in a random order, and a fault takes its victims from the front.
	nodes []*local.Node
	hold  time.Duration
}

type fault struct {
	name    string
	network bool
	do      func(s strike) error
}

var faults = append([]fault{
	{"kill", false, func(s strike) error { return s.outage(1, false) }},
	{"kill-majority", false, func(s strike) error { return s.outage(s.majority(), false) }},
	{"kill-all", false, func(s strike) error { return s.outage(len(s.nodes), false) }},
	{"reboot", false, func(s strike) error { return s.outage(1, true) }},
	{"reboot-all", false, func(s strike) error { return s.outage(len(s.nodes), true) }},
	{"flap", false, strike.flap},
	{"stop", false, strike.stop},
	{"pause", false, func(s strike) error { return s.pause(1) }},
	{"pause-majority", false, func(s strike) error { return s.pause(s.majority()) }},
	{"wipe", false, strike.wipe},
	{"restore", false, strike.restore},
	{"impatient", false, strike.impatient},
	{"overload", false, strike.overload},
	{"partition", true, func(s strike) error {
		side := s.nodes[:1+s.IntN(len(s.nodes)/2)]
		return s.impair(link{cut: true}, across(side), "cut %v off", side)
	}},
	{"shatter", true, func(s strike) error { return s.impair(link{cut: true}, everywhere, "cut every link") }},
	{"bridge", true, func(s strike) error {
		a, b := s.nodes[0], s.nodes[1]
		return s.impair(link{cut: true}, linkOf(a, b), "cut only the link of %v and %v", a, b)
	}},
	{"mute", true, func(s strike) error {
		return s.impair(link{cut: true}, func(from, _ int) bool { return from == s.nodes[0].Index }, "cut what %v sends", s.nodes[0])
	}},
	{"deafen", true, func(s strike) error {
		return s.impair(link{cut: true}, func(_, to int) bool { return to == s.nodes[0].Index }, "cut what %v receives", s.nodes[0])
	}},
	{"tangle", true, strike.tangle},
	{"forgetful", true, strike.forgetful},
	{"delay", true, func(s strike) error {
		return s.impair(link{delay: 400 * time.Millisecond}, across(s.nodes[:1]), "delay %v by 200-400 ms", s.nodes[0])
	}},
	{"loss", true, func(s strike) error {
		return s.impair(link{delay: 10 * time.Millisecond, loss: 0.03}, everywhere, "lose 3%% of all packets")
	}},
	{"late", true, limp((*run).sendLate).strike},
	{"stutter", false, limp((*run).stutter).strike},
	{"starve", false, limp((*run).starve).strike},
	{"lasting-cut", true, strike.lastingCut},
	{"lasting-delay", true, strike.lastingDelay},
	{"lasting-firewall", true, strike.lastingFirewall},
}, mistakes...)

// FaultNames lists the faults that a storm can have.
func FaultNames() []string {
	var names []string
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

func (s strike) majority() int { return len(s.nodes)/2 + 1 }

func (s strike) wait() error { return sleep(s.ctx, s.hold) }

// outage kills nodes and brings them back. A reboot also clears shared memory.
func (s strike) outage(victims int, reboot bool) error {
	nodes := s.nodes[:victims]
	if reboot {
		if err := s.declareLost(); err != nil {
			return err
		}
	}
	s.kill(nodes...)
	if reboot {
		if err := s.reboot(nodes...); err != nil {
			return err
		}
	}
	return errors.Join(s.wait(), s.start(nodes...))
}

// flap kills a node again and again while it is catching up.
func (s strike) flap() error {
	for range 3 {
		if err := s.outage(1, false); err != nil {
			return err
		}
		s.hold = time.Duration(s.Int64N(int64(300 * time.Millisecond)))
		sleep(s.ctx, s.hold+100*time.Millisecond)
	}
	return nil
}

func (s strike) stop() error {
	n := s.nodes[0]
	s.note("stop %v", n)
	ctx, cancel := context.WithTimeout(s.ctx, settleLimit)
	defer cancel()
	return errors.Join(n.Stop(ctx), s.wait(), s.start(n))
}

func (s strike) pause(victims int) error {
	nodes := s.nodes[:victims]
	s.note("pause %v", nodes)
	for _, n := range nodes {
		n.Pause()
		defer n.Resume()
	}
	defer s.note("resume %v", nodes)
	return s.wait()
}

func (s strike) wipe() error {
	n := s.nodes[0]
	if err := errors.Join(s.awaitWhole(), s.noteLost(n)); err != nil {
		return err
	}
	s.kill(n)
	s.note("wipe %v", n)
	return errors.Join(n.Wipe(), s.maybeReboot(n), s.start(n))
}

// restore backs a node up, lets it go on, and then puts it back to that copy.
func (s strike) restore() error {
	n := s.nodes[0]
	backup, err := s.backUp(n)
	if err != nil {
		return err
	}
	defer os.RemoveAll(backup)
	if err := errors.Join(s.wait(), s.awaitWhole()); err != nil {
		return err
	}
	s.kill(n)
	s.note("restore %v from its copy", n)
	return errors.Join(n.Restore(backup), s.maybeReboot(n), s.start(n))
}

// impatient restarts the whole cluster, and tries to declare gone the majority that is
// slow to return. They stay away long enough for status to have to say so.
func (s strike) impatient() error {
	if err := s.awaitWhole(); err != nil {
		return err
	}
	late, early := s.nodes[:s.majority()], s.nodes[s.majority():]
	s.kill(s.nodes...)
	if err := s.start(early...); err != nil {
		return err
	}
	s.wait()
	for _, n := range late {
		s.note("declare %v gone: %v", n, s.seam(s.ctx, nil, "node", "remove", "--force", "--no-wait", n.Addr))
	}
	return errors.Join(sleep(s.ctx, statusLag+time.Second-s.hold), s.start(late...))
}

// tangle cuts a new random third of the links, each in one direction, several
// times a second, and kills a node in the middle of it.
func (s strike) tangle() error {
	const turns = 10
	s.note("cut links at random")
	defer s.note("heal the network")
	defer s.network.set(nil)
	for turn := range turns {
		cut := make([]bool, len(s.nodes)*len(s.nodes))
		for i := range cut {
			cut[i] = s.IntN(3) == 0
		}
		s.setLinks(link{cut: true}, func(from, to int) bool { return cut[from*len(s.nodes)+to] })
		if turn == turns/2 {
			s.kill(s.nodes[0])
			if err := s.start(s.nodes[0]); err != nil {
				return err
			}
		}
		sleep(s.ctx, 2*s.hold/turns)
	}
	return nil
}

// forgetful leaves A, which has lost what it did while C was cut off, alone with
// C for a time. Only B knows of the writes, splits and merges in between.
func (s strike) forgetful() error {
	a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
	if err := s.awaitWhole(); err != nil {
		return err
	}
	wiped, rebooted := s.IntN(3) == 0, s.IntN(2) == 0
	if wiped {
		if err := s.noteLost(a); err != nil {
			return err
		}
	}
	s.isolate(c)
	backup, err := s.backUp(a)
	if err != nil {
		return err
	}
	defer os.RemoveAll(backup)
	s.wait()
	err = s.forget(a, b, backup, wiped, rebooted)
	return errors.Join(err, s.wait(), s.start(b))
}

func (r *run) isolate(n *local.Node) {
	r.note("cut %v off", n)
	r.setLinks(link{cut: true}, across([]*local.Node{n}))
}

// forget kills a and b, heals the network, and brings back only a, from its
// backup or wiped.
func (r *run) forget(a, b *local.Node, backup string, wiped, rebooted bool) (err error) {
	r.kill(a, b)
	// What the proxies still hold would tell a node that was cut off what it missed.
	r.network.sever()
	if wiped {
		r.note("wipe %v", a)
		err = a.Wipe()
	} else {
		r.note("restore %v from its copy", a)
		err = a.Restore(backup)
	}
	if rebooted {
		err = errors.Join(err, r.reboot(a))
	}
	r.note("heal the network")
	r.network.set(nil)
	return errors.Join(err, r.start(a))
}

func (s strike) maybeReboot(n *local.Node) error {
	if s.IntN(2) == 0 {
		return nil
	}
	return s.reboot(n)
}

// awaitWhole comes before the loss of a disk. The promises allow the loss of
// one copy, so the last one lost must have been rebuilt.
func (r *run) awaitWhole() error {
	if err := await(r.ctx, settleLimit, r.whole); err != nil {
		return fmt.Errorf("with every node up, the cluster was not whole within %v: %w", settleLimit, err)
	}
	return nil
}

func (s strike) overload() error {
	clients := min(512*runtime.GOMAXPROCS(0), 4096)
	s.note("overload with %d clients", clients)
	s.swamp(clients, s.hold)
	return nil
}

// impair gives some links a condition for a time.
func (s strike) impair(l link, hit func(from, to int) bool, format string, args ...any) error {
	s.note(format, args...)
	s.setLinks(l, hit)
	defer s.note("heal the network")
	defer s.network.set(nil)
	return s.wait()
}

func (r *run) setLinks(l link, hit func(from, to int) bool) {
	r.network.set(func(from, to int) link {
		if hit(from, to) {
			return l
		}
		return link{}
	})
}

func everywhere(_, _ int) bool { return true }

// across picks the links between some nodes and the rest.
func across(side []*local.Node) func(from, to int) bool {
	inside := func(i int) bool { return slices.ContainsFunc(side, func(n *local.Node) bool { return n.Index == i }) }
	return func(from, to int) bool { return inside(from) != inside(to) }
}

// kill ends the nodes' processes at the same moment.
func (r *run) kill(nodes ...*local.Node) {
	r.note("kill %v", nodes)
	inParallel(len(nodes), len(nodes), func(i int) error {
		nodes[i].Kill()
		return nil
	})
}

func (r *run) start(nodes ...*local.Node) error {
	r.note("start %v", nodes)
	ctx, cancel := context.WithTimeout(r.ctx, settleLimit)
	defer cancel()
	return inParallel(len(nodes), len(nodes), func(i int) error { return nodes[i].Start(ctx) })
}

// reboot makes nodes that are not running lose what they kept in shared memory.
func (r *run) reboot(nodes ...*local.Node) error {
	r.note("clear the shared memory of %v", nodes)
	return inParallel(len(nodes), 1, func(i int) error { return nodes[i].ForgetSyncCounter() })
}

// backUp copies a node's folder while it is briefly down.
func (r *run) backUp(n *local.Node) (path string, err error) {
	r.kill(n)
	r.note("copy the folder of %v", n)
	path, err = n.Copy()
	return path, errors.Join(err, r.start(n))
}

// heal undoes whatever a script has left broken.
func (r *run) heal() error {
	r.network.set(nil)
	var errs []error
	for _, n := range r.cluster.Nodes() {
		n.Resume()
		if n.PID() == 0 {
			errs = append(errs, r.start(n))
		}
	}
	return errors.Join(errs...)
}
