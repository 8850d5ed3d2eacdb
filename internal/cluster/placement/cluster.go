package placement

import (
	"cmp"
	"math"
	"slices"
	"sync"
)

// store is a Store and what follows from the facts about all of them.
type store struct {
	Store
	// zone and machine number the failure domains, of which each machine lies in one zone.
	// host is the machine too, but the same for both parts of one that is changing zones.
	zone, machine, host int
	// place is the store's index in the ring, or offRing.
	place int
	// straddles is set if its machine is changing zones.
	straddles bool
	// part is the fraction that it should hold of the ranges of three. share is how many replicas it should have in all.
	part, share float64
	// weight is 1, or less if its disk cannot hold an even share.
	weight float64
	// room is how many more bytes it should take, and byteShare how many it should hold.
	room, byteShare float64
	// end is where its stretch of the track ends.
	end float64
}

// staying stores are expected to keep holding replicas.
func (s *store) staying() bool { return s.Status <= Silent && !s.Leaving }

// open stores may be given replicas and leaders.
func (s *store) open() bool { return s.usable() && !s.Draining }

// usable stores may be given a replica that would otherwise cost its range some spread.
func (s *store) usable() bool { return s.Status == Live && !s.Leaving && !s.Full }

// slow stores make poor leaders. As followers they cost little, since a majority
// does not wait for them.
func (s *store) slow() bool { return s.Shed > 0 }

func (s *store) excess() float64 { return float64(s.Replicas) - s.share }

// Cluster is an immutable view of all stores. Making one costs O(n log n), so
// that asking about a range that needs nothing costs O(1).
type Cluster struct {
	// The spreads are for ranges of so many replicas. ofFive returns the view for the others.
	replicas int
	ofFive   func() *Cluster

	byID  map[uint64]*store
	ids   []uint64
	track track
	ring  ring
	// open is the stores that may be given replicas, and attainable is the best
	// spread that they offer.
	open       []*store
	attainable spread
	// usable and restorable are the same with draining stores included. owed is the best
	// spread over all that are not leaving or gone, whether they work or not.
	usable           []*store
	restorable, owed spread
	// The means are over the stores that may lead; rangeLoad is over their leaders.
	meanLeaders, meanLoad, rangeLoad float64
	// pace scales the chance of every move that evens out replicas.
	pace float64
	// surplus is the greatest excess of any open store.
	surplus float64
	// zoned is set if some leaders prefer a zone, so that their numbers may never be even.
	calm, zoned bool
	pressing    bool
	lost        int
	suitsFive   bool
	roster      uint64
	// clockFloor is the latest of any store.
	clockFloor int64
}

// ClockFloor is the latest Store.ClockFloor.
func (c *Cluster) ClockFloor() int64 { return c.clockFloor }

// NewCluster makes a view of the given stores, whose order does not matter.
func NewCluster(facts []Store) *Cluster {
	c := &Cluster{replicas: Replication, byID: make(map[uint64]*store, len(facts))}
	stores := make([]store, len(facts))
	for i, f := range facts {
		stores[i] = store{Store: f, place: offRing}
		c.ids, c.clockFloor = append(c.ids, f.ID), max(c.clockFloor, f.ClockFloor)
	}
	slices.Sort(c.ids)
	slices.SortFunc(stores, func(a, b store) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.ID, b.ID))
	})
	var staying, members []*store
	for i := range stores {
		s := &stores[i]
		if i > 0 {
			s.numberAfter(&stores[i-1])
		}
		c.byID[s.ID] = s
		c.lost += oneIf(s.Status >= Dead)
		if s.Status != Gone {
			c.roster += mix(s.ID, 0)
		}
		if s.staying() {
			staying, c.zoned = append(staying, s), c.zoned || s.ZonedLeaders > 0
		}
		if s.open() {
			c.open = append(c.open, s)
		}
		if s.usable() {
			c.usable = append(c.usable, s)
		}
		if s.Status != Gone && !s.Leaving && (s.Zone != "" || s.Machine != "") {
			members = append(members, s)
		}
	}
	numberHosts(stores)
	c.takeMeans()
	c.attainable, c.restorable, c.owed = c.spreadOf(c.open), c.spreadOf(c.usable), c.spreadOf(members)
	weigh(staying)
	assignShares(staying)
	assignByteShares(staying)
	c.track, c.suitsFive = newTrack(staying), suitsFive(staying)
	c.ring = newRing(c.track)
	for _, s := range c.open {
		c.surplus = max(c.surplus, s.excess())
	}
	c.pace = pace(stores)
	c.calm, c.pressing = !slices.ContainsFunc(stores, c.wantsChange), slices.ContainsFunc(stores, presses)
	c.ofFive = sync.OnceValue(func() *Cluster {
		five := *c
		five.replicas = MostReplicas
		five.attainable, five.restorable, five.owed = five.spreadOf(c.open), five.spreadOf(c.usable), five.spreadOf(members)
		return &five
	})
	return c
}

// viewFor returns the view for a range that should have so many replicas.
func (c *Cluster) viewFor(replicas int) *Cluster {
	if replicas == MostReplicas {
		return c.ofFive()
	}
	return c
}

// Calm reports whether every store is well, and has about its share. Nothing that
// an idle range could do is then urgent.
func (c *Cluster) Calm() bool { return c.calm }

// Pressing reports whether there is more to see to than silent stores, which may return, and uneven leaders.
func (c *Cluster) Pressing() bool { return c.pressing }

// Lost counts the stores that are dead or gone.
func (c *Cluster) Lost() int { return c.lost }

// A store that is dead, or has been emptied, may stay so for ever. The ranges that it concerns were woken as it became so.
func (s *store) spent() bool { return s.Status >= Dead || s.Leaving && s.Replicas == 0 }

func presses(s store) bool {
	unfit := s.Leaving || s.Full || s.Draining && s.Status == Live
	return !s.spent() && (unfit || s.room < 0 || math.Abs(s.excess()) > replicaTolerance(&s))
}

func (c *Cluster) wantsChange(s store) bool {
	uneven := !s.slow() && !c.zoned && math.Abs(float64(s.Leaders)-c.meanLeaders) > c.leaderTolerance()
	return presses(s) || !s.spent() && (!s.open() || uneven)
}

// starved stores lack more than any other has to spare, as a new one among many
// does. Those within its reach are few, and can fill it only by falling short themselves.
func (c *Cluster) starved(s *store) bool {
	return len(c.ring) > 2*reach+1 && -s.excess() > max(replicaTolerance(s), c.surplus)
}

func (c *Cluster) takeMeans() {
	var stores, leaders, load float64
	for _, s := range c.open {
		stores, leaders, load = stores+1-s.Shed, leaders+float64(s.Leaders), load+s.Load
	}
	c.meanLeaders, c.meanLoad, c.rangeLoad = leaders/max(stores, 1), load/max(stores, 1), load/max(leaders, 1)
}

func (s *store) numberAfter(previous *store) {
	s.zone, s.machine = previous.zone, previous.machine
	if s.Zone != previous.Zone {
		s.zone++
	}
	if s.Zone != previous.Zone || s.Machine != previous.Machine {
		s.machine++
	}
}

// Store returns the facts about a store, if there are any.
func (c *Cluster) Store(id uint64) (Store, bool) {
	if s := c.byID[id]; s != nil {
		return s.Store, true
	}
	return Store{}, false
}

// Len is the number of stores, whatever their status.
func (c *Cluster) Len() int { return len(c.byID) }

// Staying is the number of stores that are expected to keep holding replicas.
func (c *Cluster) Staying() int { return len(c.track) }

// Zones returns those of the staying stores, in order.
func (c *Cluster) Zones() (zones []string) {
	for _, zone := range split(c.track, zoneOf) {
		zones = append(zones, zone[0].Zone)
	}
	return zones
}

// IDs returns those of all the stores, in order.
func (c *Cluster) IDs() []uint64 { return slices.Clone(c.ids) }

// Roster is a hash of the stores that are not gone, by which two nodes can tell that they know of the same.
func (c *Cluster) Roster() uint64 { return c.roster }

func zoneOf(s *store) int    { return s.zone }
func machineOf(s *store) int { return s.machine }

// split cuts stores, which are in order of zone and machine, into domains.
func split(stores []*store, domain func(*store) int) (domains [][]*store) {
	start := 0
	for i, s := range stores {
		if i+1 == len(stores) || domain(stores[i+1]) != domain(s) {
			domains, start = append(domains, stores[start:i+1]), i+1
		}
	}
	return domains
}
