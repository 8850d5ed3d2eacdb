package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

// FirstMistakeSeed and the seeds after it run with Config.Mistakes.
const FirstMistakeSeed = 2_000_000_000

// mistakes are what an operator, or the platform under the nodes, does to a cluster.
var mistakes = []fault{
	{"clone", 3, (*storm).clone},
	{"swapped folders", 2, (*storm).swapFolders},
	{"foreign folder", 2, (*storm).foreignFolder},
	{"the founder's first backup", 1, (*storm).firstBackup},
	{"reused address", 3, (*storm).reuseAddress},
	{"rewind", 3, (*storm).rewind},
	{"all addresses change", 1, (*storm).shuffleAddresses},
	{"another cluster at an old address", 1, (*storm).neighbors},
	{"odd --join", 2, (*storm).oddSeeds},
	{"init again", 1, (*storm).initAgain},
	{"reboots with no network", 1, (*storm).rebootAlone},
}

// operator is what a run with Config.Mistakes keeps.
type operator struct {
	addrs int
	// history0 is the cluster's own history, once the founder has let somebody in.
	history0 uint64
	// firstBackup is of the founder's folder, from when it was alone.
	firstBackup *disk.Disk
	founder     *identity
	// foreign is the folder of a node of another cluster.
	foreign *disk.Disk
	// strangers are nodes that are meant for another cluster. They have no stores.
	strangers map[string]*member
}

// addMistakes makes about half of a storm's faults the operator's.
func (s *storm) addMistakes() {
	for others := len(s.faults); len(s.faults) < 2*others; {
		f := pick(s.c, mistakes...)
		s.faults = append(s.faults, slices.Repeat([]fault{f}, f.weight)...)
	}
}

func (c *Cluster) newAddr() string {
	c.addrs++
	return fmt.Sprint("addr", c.addrs)
}

// found starts the cluster on a node.
func (c *Cluster) found(p *process) error {
	if p.member == nil {
		return p.store.Bootstrap()
	}
	p.member.enter(c.newIdentity(p.member.self.Store), nil, 0)
	c.history0, c.firstBackup, c.founder = p.member.Identity().GetHistory(), p.node.Backup(), p.node.identity
	return p.member.err
}

// spare adds a machine with the given folder, unless there are too many.
func (s *storm) spare(d *disk.Disk) *Node {
	if len(s.members()) >= 7 {
		return nil
	}
	return s.c.addNode(d)
}

// clone starts a copy of a node's folder on another machine, often while the original is
// unable to object. It counts as the storm's one disk that forgets.
func (s *storm) clone(n *Node) func() {
	c := s.c
	if s.lost != nil || n.process == nil {
		return nil
	}
	backup := n.Backup()
	if old := s.backups[n.identity]; old != nil && c.chance(0.3) {
		backup = old.Crash(disk.Loss{})
	}
	twin := s.spare(backup)
	if twin == nil {
		return nil
	}
	s.lost, n.identity.copied, twin.identity, c.unproven = n, true, n.identity, true
	end := func() {}
	if hinder := pick(c, (*storm).pause, (*storm).partition, (*storm).crash, nil); hinder != nil {
		end = hinder(s, n)
	}
	twin.Start()
	return end
}

func (s *storm) swapFolders(a *Node) func() {
	b := pick(s.c, s.members()...)
	if a == b || a == s.lost || b == s.lost || a.Leaving || b.Leaving {
		return nil
	}
	a.Crash(s.anyCrash())
	b.Crash(s.anyCrash())
	a.swapFolderWith(b)
	s.restart(a)
	return func() { s.restart(b) }
}

// swapFolderWith is for two nodes that are down.
func (n *Node) swapFolderWith(other *Node) {
	n.Disarm()
	other.Disarm()
	n.disk, other.disk, n.identity, other.identity = other.disk, n.disk, other.identity, n.identity
}

// foreignFolder adds a node that was in another cluster. The operator has deleted the file
// that says so, or has moved only the store, into a folder of this cluster.
func (s *storm) foreignFolder(n *Node) func() {
	c := s.c
	own, err := membership.Load(n.disk, "")
	if err != nil || own.Identity().GetHistory() != c.history0 {
		return nil
	}
	stray := s.spare(c.foreignDisk())
	if stray == nil {
		return nil
	}
	if c.chance(0.5) {
		err = stray.disk.Remove("CLUSTER")
	} else {
		err = stray.memberFolder().Bind(own.Identity())
	}
	if err != nil {
		c.Failf("preparing a foreign folder: %w", err)
	}
	stray.Start()
	return func() {}
}

// foreignDisk returns a folder from another cluster, whose ranges have changed more often.
func (c *Cluster) foreignDisk() *disk.Disk {
	if c.foreign == nil {
		config := c.config
		config.Seed, config.Nodes, config.Pace, config.Log = c.rnd.Uint64(), 3, Calm, Log{}
		other := New(config)
		w := newWorkload(other)
		w.repeat(10*time.Millisecond, w.change)
		other.RunFor(3 * time.Second)
		c.foreign = other.Nodes[0].Backup()
		if other.Close(); other.err != nil {
			c.Failf("in another cluster, %w", other.err)
		}
	}
	return c.foreign.Crash(disk.Loss{})
}

// firstBackup restores the founder to when it was the only node.
func (s *storm) firstBackup(*Node) func() {
	n := s.c.founder.node
	if n.retired || n.identity != s.c.founder || !s.lose(n) {
		return nil
	}
	n.Restore(s.c.firstBackup)
	n.seeds = []string{serviceName}
	return func() { s.restart(n) }
}

// reuseAddress gives the address of a node that is down to a new one.
func (s *storm) reuseAddress(n *Node) func() {
	if down := slices.DeleteFunc(s.members(), func(n *Node) bool { return n.process != nil }); len(down) > 0 {
		n = pick(s.c, down...)
	}
	heir := s.spare(disk.New())
	if heir == nil {
		return nil
	}
	n.Crash(s.anyCrash())
	heir.addr, n.addr = n.addr, heir.addr
	heir.Start()
	return func() { s.restart(n) }
}

func (s *storm) shuffleAddresses(*Node) func() {
	c, nodes := s.c, s.members()
	end := s.blackout(nil)
	c.rnd.Shuffle(len(nodes), func(i, j int) { nodes[i].addr, nodes[j].addr = nodes[j].addr, nodes[i].addr })
	for _, n := range nodes {
		if c.chance(0.5) {
			n.addr, n.seeds = c.newAddr(), []string{serviceName}
		}
	}
	return end
}

// neighbors has a node move, and starts the nodes of a new cluster at its old address and
// beside it. They must be free to found their own.
func (s *storm) neighbors(n *Node) func() {
	c := s.c
	n.Crash(s.anyCrash())
	seeds := []string{n.addr, c.newAddr()}
	n.addr = c.newAddr()
	folder := membership.Folder{FS: vfs.NewMem()}
	saved, _ := membership.Load(folder.FS, "")
	self := membership.Self{Store: c.rnd.Uint64(), Incarnation: 1, Boot: 1, Addr: seeds[0], Seeds: seeds}
	stranger := c.newMember(self, folder, saved, noStore{})
	c.strangers[self.Addr] = stranger
	return func() {
		if stranger.Identity() != nil {
			c.Failf("the cluster has captured a node at %s, whose --join is %v", self.Addr, seeds)
		} else if _, err := c.greet(stranger, stranger, self.Addr, &membership.Greeting{Claim: true}).Grants(false); err != nil {
			c.Failf("a new cluster cannot be founded at %s: %w", self.Addr, err)
		}
		stranger.enter(c.newIdentity(self.Store), nil, 0)
		s.restart(n)
	}
}

type noStore struct{}

func (noStore) Affiliate(store.Affiliation) error { return nil }
func (noStore) Bootstrap() error                  { return nil }
func (noStore) Replicas() []*seampb.ReplicaInfo   { return nil }

// oddSeeds changes what a node will be told when it next starts.
func (s *storm) oddSeeds(n *Node) func() {
	c := s.c
	if n.identity == c.founder {
		return nil // its first backup would then be a cluster by itself
	}
	n.seeds = pick(c, nil, []string{n.addr}, []string{pick(c, s.members()...).addr}, []string{"nowhere", n.addr}, []string{serviceName})
	return s.crash(n)
}

// initAgain wipes a seed, and runs init on it once a member has come looking for it.
func (s *storm) initAgain(n *Node) func() {
	c, caller := s.c, pick(s.c, s.members()...)
	if caller == n || !slices.Contains(caller.seeds, n.addr) || !s.lose(n) {
		return nil
	}
	n.Wipe()
	n.seeds = []string{n.addr}
	n.Start()
	return func() {
		p, q := n.process, caller.process
		if p == nil || q == nil || q.member.Identity() == nil || q.member.Fenced() != nil || q.relapsed() || !slices.Contains(q.member.self.Seeds, n.addr) ||
			!slices.Equal(p.member.self.Seeds, []string{n.addr}) {
			return
		}
		c.greet(q.member, p.member, n.addr, new(membership.Greeting))
		_, err := c.greet(p.member, p.member, n.addr, &membership.Greeting{Claim: true}).Grants(false)
		if !errors.Is(err, membership.ErrSought) && !errors.Is(err, membership.ErrInCluster) {
			c.Failf("init on %s would found a second cluster", n.Name)
		}
	}
}

// rebootAlone has a node reboot more often than a tenure can name, while it reaches nobody.
func (s *storm) rebootAlone(n *Node) func() {
	if n.process == nil || !slices.Contains(s.crashes, PowerLoss) {
		return nil
	}
	c, rest := s.c, slices.DeleteFunc(s.members(), func(o *Node) bool { return o == n })
	out, in := c.Partition([]*Node{n}, rest), c.Partition(rest, []*Node{n})
	for range 70 {
		n.Crash(PowerLoss)
		n.Start()
	}
	return func() { out(); in() }
}

// tidyUp is the operator on a good day. Every --join leads to the cluster, a folder that
// was refused is emptied, and a store that no node runs any more is declared gone.
func (c *Cluster) tidyUp() {
	if !c.config.Mistakes {
		return
	}
	for _, n := range c.Nodes {
		if !slices.Contains(n.seeds, serviceName) {
			n.seeds = append(slices.Clone(n.seeds), serviceName)
		}
		if n.refused {
			n.Wipe()
			n.refused = false
			n.Start()
		}
	}
	for _, s := range c.stores {
		if !s.gone && !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.identity == s && !n.retired }) {
			c.Logf("a store of %s is declared gone", s.node.Name)
			c.declareGone(s)
		}
	}
}
