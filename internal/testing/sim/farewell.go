package sim

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/membership/farewell"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

// FirstFarewellSeed and the billion seeds after it also stop nodes cleanly, and restore images of those stops (R46).
const FirstFarewellSeed = 72_000_000_000

const (
	farewellsLeft    = "farewells left"
	farewellsTaken   = "farewells taken"
	farewellsRefused = "farewells refused or given up"

	claimEvery = 50 * time.Millisecond
	// longestClaim stands for node.dead-after. A start may give up at any time.
	longestClaim = 3 * time.Second
)

var farewellMixes = []mix{
	{farewells: true},
	{farewells: true, mistakes: true},
	{farewells: true, transactions: true},
	{farewells: true, policies: true},
	{farewells: true, mistakes: true, transactions: true},
}

// A claim is a start that has yet to open its store. It lasts for as long as the node has its disk.
type claim struct {
	*farewell.Claim
	disk  *disk.Disk
	until time.Duration
}

// Stop ends the process cleanly. It leaves a farewell if its peers allow that.
func (n *Node) Stop() {
	if n.Disarm(); n.process == nil {
		return
	}
	c, p, st := n.c, n.process, n.Store()
	c.Logf("%s: stopping", n.Name)
	p.keeper.Stopping()
	mayLeave := p.failure.Load() == nil && !p.dying && !st.Ended()
	if mayLeave && st.Syncs() == st.SyncsAtOpen() {
		mayLeave = false
		if n.responsive() {
			n.act(func(p *process) { mayLeave = p.keeper.Leaving() == nil })
		}
		if !p.alive() {
			return
		}
	}
	view, req := p.view.cluster, &farewell.DrawRequest{Store: st.ID(), Incarnation: st.Incarnation()}
	f := &farewell.Farewell{Store: req.Store, Incarnation: req.Incarnation, Syncs: st.Syncs()}
	var fellows []uint64
	for _, fellow := range st.Fellows() {
		fellows = append(fellows, fellow.Store)
	}
	if n.end(Kill, n.disk.Crash(disk.Loss{})); !mayLeave {
		return
	}
	for _, id := range farewell.Candidates(view, f.Store) {
		if !farewell.Enough(f.Tokens, view, f.Store) {
			if token := askKeeper(n, id, func(k *farewell.Keeper) (*farewell.Token, error) { return k.Draw(req, c.rnd.Uint64()) }); token.GetKeeper() == id {
				f.Tokens = append(f.Tokens, token)
			}
		}
	}
	if f.Tokens = farewell.Choose(f.Tokens, view, f.Store, fellows); len(f.Tokens) == 0 {
		return
	}
	c.Logf("%s: leaves a farewell with %d keepers", n.Name, len(f.Tokens))
	c.counts.note(farewellsLeft)
	c.unproven = true // since its keepers may be lost
	if err := farewell.Leave(n.disk, "", f, (*blanked)(&n.syncCounter)); err != nil {
		c.Failf("%s cannot leave a farewell: %w", n.Name, err)
	}
}

// blanked is the sync counter of a process that has ended.
type blanked syncCounter

func (b *blanked) Store(incarnation, seq uint64) { b.incarnation, b.seq, b.stop = incarnation, seq, 0 }

func (b *blanked) Stop() uint64 { return b.stop }

func (b *blanked) SetStop(name uint64) { b.stop = name }

func (b *blanked) Load() (incarnation, seq uint64) { return b.incarnation, b.seq }

// Reboot loses the sync counter and the unsynced writes of a node that is down.
func (n *Node) Reboot() {
	n.c.Logf("%s: rebooted", n.Name)
	n.Disarm()
	n.disk, n.syncCounter, n.marks, n.c.unproven = n.disk.Crash(n.loss(PowerLoss)), syncCounter{}, nil, true
}

// askKeeper returns nil if the request or its answer is lost.
func askKeeper[T any](from *Node, store uint64, call func(*farewell.Keeper) (*T, error)) (answer *T) {
	c := from.c
	if c.byID[store] == nil {
		return nil
	}
	to := c.byID[store].node
	if !to.responsive() || from.cutFrom(to) || to.firewalls > 0 || c.chance(c.Pace.Loss) {
		return nil
	}
	p := to.process
	to.act(func(p *process) { answer, _ = call(p.keeper) })
	if !p.alive() || to.cutFrom(from) || c.chance(c.Pace.Loss) {
		return nil
	}
	return answer
}

// Claiming reports whether the node has been started, and waits for its keepers.
func (n *Node) Claiming() bool {
	return n.process == nil && n.claim != nil && n.claim.disk == n.disk && !n.retired
}

// claimFarewell asks for the tokens of the node's farewell, if it has one. Unless the store may open now, it starts the node again later.
func (n *Node) claimFarewell() (proof *wire.Reach, mayOpen bool) {
	c := n.c
	if c.counts.Stores[farewellsLeft] == 0 && !c.copiedAfterFarewell {
		return nil, true
	}
	if !n.Claiming() {
		f := farewell.Load(n.disk, "")
		if n.claim = nil; f == nil {
			return nil, true
		}
		n.claim = &claim{farewell.NewClaim(f, c.rnd.Uint64()), n.disk, c.now + c.between(longestClaim/3, longestClaim)}
	}
	this := n.claim
	this.Beside((*blanked)(&n.syncCounter))
	for _, token := range this.Unanswered() {
		if answer := askKeeper(n, token.Keeper, func(k *farewell.Keeper) (*farewell.TakeResponse, error) { return k.Take(this.TakeRequest) }); answer != nil {
			this.Hear(token, answer)
		}
	}
	if !this.Settled() && c.now < this.until {
		c.After(claimEvery, func() {
			if n.claim == this && n.Claiming() {
				n.Start()
			}
		})
		return nil, false
	}
	if n.claim = nil; this.Proof() == nil {
		c.counts.note(farewellsRefused)
	}
	return this.Proof(), true
}

// resumed holds R46 of a store that has just opened with a proof: if it has kept its incarnation, it is alone in that, and has all its syncs.
func (p *process) resumed(proof *wire.Reach) {
	c, st := p.c, p.store
	if proof != nil && st.Incarnation() == proof.Incarnation {
		c.Logf("%s: takes its farewell", p.node.Name)
		c.counts.note(farewellsTaken)
		rival := func(n *Node) bool { return n != p.node && n.Store().Incarnation() == st.Incarnation() }
		if reached := c.reached[st.Incarnation()]; st.SyncsAtOpen() < reached || slices.ContainsFunc(c.running(), rival) {
			c.Failf("%s keeps its incarnation with %d of %d syncs, or beside another process", p.node.Name, st.SyncsAtOpen(), reached)
		}
	}
	if farewell.Load(p.disk, "") != nil {
		_ = farewell.Erase(p.disk, "") // one that stays is void
	}
}

// farewellFaults take about half of a storm's turns.
var farewellFaults = []fault{
	{"clean stop", 4, (*storm).cleanStop},
	{"image of a stop", 2, (*storm).imageOfStop},
	{"full stop", 1, (*storm).fullStop},
}

func (s *storm) addFarewells() {
	for others := len(s.faults); len(s.faults) < 2*others; {
		f := pick(s.c, farewellFaults...)
		s.faults = append(s.faults, slices.Repeat([]fault{f}, f.weight)...)
	}
}

// cleanStop keeps an image of the stop, for a later rollback or clone.
func (s *storm) cleanStop(n *Node) func() {
	if n.Claiming() { // its start crashes, and the next has another name
		n.claim = nil
		return func() { s.restart(n) }
	} else if n.process == nil {
		return nil
	}
	if n.Stop(); s.c.chance(0.7) {
		n.Reboot()
	}
	if n != s.lost {
		s.backups[n.identity] = n.Backup()
	}
	return func() { s.restart(n) }
}

// imageOfStop lets a node go on from a stop for a while, and then puts that stop's disk back.
func (s *storm) imageOfStop(n *Node) func() {
	if n.process == nil || s.lost != nil || s.c.young {
		return nil
	}
	s.cleanStop(n)
	store, image := n.identity, s.backups[n.identity]
	s.after(s.c.between(time.Millisecond, time.Second), func() { s.restart(n) })
	return func() {
		if !n.retired && n.identity == store && s.lose(n) {
			n.Reboot()
			n.Restore(image)
			s.restart(n)
		}
	}
}

func (s *storm) fullStop(*Node) func() {
	for _, n := range s.c.running() {
		n.Stop()
		s.after(s.c.between(time.Millisecond, 2*time.Second), func() { s.restart(n) })
	}
	return func() {}
}
