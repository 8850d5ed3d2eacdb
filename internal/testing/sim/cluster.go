package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/testing/frames"
	"github.com/seamkv/seam/internal/testing/sim/disk"
	"github.com/seamkv/seam/internal/testing/sim/oracle"
)

// Config describes a cluster. Only Settings has no default.
type Config struct {
	Seed    uint64
	Nodes   int
	Workers int // of each store
	// UnevenWorkers gives each start of a store from one to three of its own.
	UnevenWorkers bool
	Zones         int
	// RoundTrips are added between the first and second zones, the first and third, and the second and third.
	RoundTrips [3]time.Duration
	Settings   settings.Settings
	// Keys are all that requests may write, in order.
	Keys []string
	// Still keeps load and counts out of the gossip, and has no store avoided, so that nothing moves by itself.
	//
	// It and the other modes below are off by default, so that a test has only what it asks for. Turn one on to test
	// its subject; the storms choose by seed (mixOf, Run). None has a measured gain. Still is for scripts that must
	// choose every move (journal/reviews/changed-fault-tests.md, "Slow nodes").
	Still bool
	// Mistakes runs membership's decisions on every node, under an operator who makes mistakes.
	//
	// With one or the other of two guards taken out, 30 and 41 of 60 such seeds failed (journal/decisions/identity.md).
	Mistakes bool
	// Damage gives the storms a disk that damages its files. What that does depends on
	// how far Pebble's own goroutines have got, so such a run does not replay exactly.
	//
	// In 700 such seeds, 3,136 stores were set aside (journal/decisions/damaged-disks.md).
	Damage bool
	// Cold lets reads need the disk, as Pace.Uncached and Node.Evict say.
	//
	// See journal/decisions/waiting-for-the-disk.md.
	Cold bool
	// Transactions adds those to the storms, with callers that die and pause.
	//
	// See journal/decisions/transactions.md.
	Transactions bool
	// Queues has some of them queue for spans, over slow links.
	//
	// See journal/bugs/bug-two-owners-of-a-span.md.
	Queues bool
	// Spread has several coordinators run them at once, under add locks.
	//
	// See journal/decisions/add-locks.md.
	Spread bool
	// Pins has the nodes poll the system keyspace, and the storms create pins and read at them.
	//
	// See journal/decisions/pins.md.
	Pins bool
	// Policies has them poll too, and the storms change the number of replicas, for the cluster and for spans.
	//
	// See journal/decisions/five-replicas.md.
	Policies bool
	// Expiry has them poll too, and keep the marks by which keys expire.
	Expiry bool
	// Streams has each scan with a limit followed by one that can take nothing back.
	Streams bool
	// Farewells has the storms stop nodes cleanly too.
	//
	// See journal/decisions/farewells.md.
	Farewells bool
	// Audit compares what the stores say with what is durable on their disks. It is for disks that nothing damages.
	//
	// It slows a run, so one seed in three has it. It catches the bug of journal/bugs/f01-votes-for-an-unsynced-log.md.
	Audit bool
	// ReconcileShare lets a few ranges be left alone for as long as thousands would be.
	ReconcileShare time.Duration
	// FeignedReplicas has their elections paced as those of so many more would be.
	FeignedReplicas int
	// CheckEvery is how often every replica is looked over.
	CheckEvery time.Duration
	// WrongClock gives one node, and some callers, clocks that are wrong by years.
	//
	// See journal/decisions/clocks.md.
	WrongClock bool
	// Build is the newest version that a new node can run at, and so that of a new cluster. The default is version.Newest.
	Build version.Version
	// Pace is how long things take. It may be changed later, through Cluster.Pace.
	Pace Pace
	Log  Log
}

// Pace is how the world behaves between faults.
type Pace struct {
	// Wake is a worker's wait for a processor, Task a background task's, and Link
	// the time on the network.
	Wake, Task, Link Delay
	// The odds that a batch is lost, is sent twice, overtakes others, or has its
	// snapshot data damaged.
	Loss, Repeat, Reorder, Damage float64
	// Uncached is the odds that a read needs the disk, and Fetch is added to the task that reads it.
	Uncached float64
	Fetch    Delay
}

// Calm is a world that is quick and reliable.
var Calm = Pace{
	Wake: Delay{Usual: 50 * time.Microsecond},
	Task: Delay{Usual: 500 * time.Microsecond},
	Link: Delay{Usual: 500 * time.Microsecond},
}

// Log says what to print about a run. It has no effect on the run.
type Log struct {
	// To receives faults and the stores' logs. Nil prints nothing.
	To io.Writer
	// Messages picks the packets and requests to print too, by their text.
	Messages *regexp.Regexp
	// Since leaves out the beginning.
	Since time.Duration
}

// Cluster is a simulated cluster and its clients. It is for one goroutine.
type Cluster struct {
	// follower is set if a backup follows the storms.
	follower *follower
	// watched is set if feeds do, and floored if they skip idle ranges.
	watched, floored bool

	// tookNewest, if set, hears of each process that takes a batch which may have the newest formats.
	tookNewest func(*process)

	// corrupted is set once replicas have been given a reason to disagree.
	corrupted bool
	// badDisk is the node whose disk the storms damage, if any.
	badDisk *Node

	// Unlimited treats the callers as those are whose certificates may write every key, so that their scans fence more freely.
	Unlimited bool
	// ScansLock lets those whose fences fail turn to locks, as a caller may that can write the span.
	ScansLock bool

	Pace  Pace
	Nodes []*Node

	config Config
	rnd    *rand.Rand
	now    time.Duration
	seq    uint64
	queue  events
	trace  *trace
	counts Counts
	err    error
	// panicked means that a store's locks may be held, so it cannot be closed.
	panicked bool

	// ages is what the marks of expiry are held to.
	ages ageWatch
	// keepsPolicies is set while no workload may change them.
	keepsPolicies bool
	// young is set during a storm that began with too few nodes to lose one.
	young bool
	// unproven is set once some store has had to restart without its sync counter.
	unproven bool
	// forgot is set once some disk has been wiped or restored.
	forgot bool
	// copiedAfterFarewell is set in a copy of a cluster that had left a farewell.
	copiedAfterFarewell bool
	// earlyDrops includes those of the cluster that this is a copy of, and shownBefore has that one's descriptors.
	earlyDrops  []earlyDrop
	shownBefore []*seampb.Descriptor
	// reached has the most syncs that were made in each incarnation.
	reached map[uint64]uint64

	// stores holds every store that there has been, oldest first.
	stores []*identity
	byID   map[uint64]*identity
	rules  []*Rule
	frames frames.Book
	// spy is shown each batch as it is sent.
	spy     func(Packet)
	history *oracle.History
	clients clients
	txns    transactions
	clock   wrongClock
	watch   watch
	// audit is nil without Config.Audit, and terms where copies of disks can break what it checks.
	audit *audit
	terms termWatch
	operator
	sizes sizes
}

func newCluster(config Config) *Cluster {
	config.Nodes, config.Workers, config.Zones = cmp.Or(config.Nodes, 3), cmp.Or(config.Workers, 2), cmp.Or(config.Zones, 1)
	c := &Cluster{
		Pace:    cmp.Or(config.Pace, Calm),
		config:  config,
		rnd:     rand.New(rand.NewPCG(config.Seed, 0)),
		byID:    make(map[uint64]*identity),
		reached: map[uint64]uint64{},
		history: oracle.New(config.Keys),
		clients: newClients(),
		txns:    transactions{named: map[string]*oracle.Txn{}},
		watch:   newWatch(),
		sizes:   newSizes(),
	}
	c.strangers = map[string]*member{}
	c.trace = newTrace(config.Log)
	c.every(gossipInterval, c.gossip)
	c.every(cmp.Or(config.CheckEvery, watchInterval), c.checkStores)
	return c
}

// New starts a cluster, and runs it until its first range has all its voters.
// The caller must check Err, and call Close.
func New(config Config) *Cluster {
	c := newCluster(config)
	defer c.catch()
	for range c.config.Nodes {
		c.Add()
	}
	if config.WrongClock {
		c.chooseWrongClock()
	}
	c.Nodes[0].act(func(p *process) {
		if err := c.found(p); err != nil {
			c.Failf("bootstrap: %w", err)
		}
	})
	if c.Settle(); config.Audit {
		c.audit = newAudit(c)
	}
	return c
}

// Add starts a node with an empty disk. Nodes are named A, B, C and so on.
func (c *Cluster) Add() *Node {
	n := c.addNode(disk.New())
	n.Start()
	return n
}

func (c *Cluster) addNode(d *disk.Disk) *Node {
	i := len(c.Nodes)
	name := string(rune('A' + i%26))
	if i >= 26 {
		name += fmt.Sprint(i / 26)
	}
	n := &Node{Name: name, c: c, zone: fmt.Sprint("zone", i%c.config.Zones), region: i % c.config.Zones % 3, disk: d, links: make(map[*Node]*link)}
	n.addr, n.seeds = c.newAddr(), []string{"addr1", "addr2", "addr3"}
	c.Nodes = append(c.Nodes, n)
	return n
}

// Close stops every store, and returns the counts of the whole run.
func (c *Cluster) Close() Counts {
	defer c.catch()
	for _, stop := range c.clients.scanners {
		stop()
	}
	for _, n := range c.Nodes {
		if n.process != nil && !c.panicked {
			n.process.stop()
		}
	}
	c.counts.Simulated += c.now
	return c.counts
}

// running returns the nodes that have a process, paused or not.
func (c *Cluster) running() (nodes []*Node) {
	for _, n := range c.Nodes {
		if n.process != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
