package keepers

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/seamkv/seam/internal/cluster/placement"
)

// A layout has a word for each zone, a digit for each of its machines, and that many stores on it. "-" comes first if the zones have no names.
type layout string

var layouts = []layout{
	"-111", "-1111", "-11111", "-111111", "-222", "-2222",
	"1 1 1", "11 1 1", "111 1 1", "11 11", "11 11 1", "11 11 11", "2 2 2", "21 2 1",
}

// stores numbers them from 1.
func (l layout) stores() (all []placement.Store, machines []string) {
	for z, zone := range strings.Fields(strings.TrimPrefix(string(l), "-")) {
		for _, count := range zone {
			s := placement.Store{Zone: fmt.Sprint("zone", z), Machine: string(rune('A' + len(machines)))}
			if l[0] == '-' {
				s.Zone = ""
			}
			for machines = append(machines, s.Machine); count > '0'; count-- {
				s.ID = uint64(len(all) + 1)
				all = append(all, s)
			}
		}
	}
	return all, machines
}

// A proof is what a stop leaves: keepers, of which so many must grant after a restart or a reboot, or else the sync counter.
type proof struct {
	keepers         []uint64
	restart, reboot int
}

// A rule is given a store's view, and which peers give it a token. Every peer is a fellow voter.
type rule func(c *placement.Cluster, store uint64, answers func(uint64) bool) proof

// A story stops some machines in turn, and starts again those that are not lost. One of the lost may have crashed first.
type story struct {
	crashed string
	stops   []string
	lost    []string
	// rebooted has lost its sync counters. The link between the two machines in cut is down while they stop.
	rebooted string
	cut      [2]string
}

// holds reports whether every store that returns keeps its incarnation. It panics if two starts could both be granted.
func (r rule) holds(l layout, s story) bool {
	stores, _ := l.stores()
	for i := range stores {
		if stores[i].Machine == s.crashed {
			stores[i].Status = placement.Silent
		}
	}
	proofs := map[uint64]proof{}
	for _, machine := range s.stops {
		for i, self := range stores {
			if self.Machine != machine {
				continue
			}
			p := r(placement.NewCluster(slices.Clone(stores)), self.ID, func(id uint64) bool {
				peer := stores[id-1]
				return peer.Status == placement.Live && s.cut != [2]string{machine, peer.Machine}
			})
			if n := len(p.keepers); n > 0 && (2*p.reboot <= n || p.restart+p.reboot <= n) {
				panic(fmt.Sprintf("%+v is unsafe", p))
			}
			proofs[self.ID], stores[i].Status, stores[i].Draining = p, placement.Silent, true
		}
	}
	// A keeper grants once it has kept its own incarnation. It stopped later, if at all, so this ends.
	var keeps func(id uint64) bool
	keeps = func(id uint64) bool {
		p, machine := proofs[id], stores[id-1].Machine
		if slices.Contains(s.lost, machine) {
			return false
		} else if len(p.keepers) == 0 {
			return machine != s.rebooted
		}
		grants := len(slices.DeleteFunc(slices.Clone(p.keepers), func(keeper uint64) bool { return !keeps(keeper) }))
		return grants >= p.reboot || grants >= p.restart && machine != s.rebooted
	}
	return !slices.ContainsFunc(stores, func(store placement.Store) bool { return !slices.Contains(s.lost, store.Machine) && !keeps(store.ID) })
}

// A kind of story yields all its own on some machines.
type kind struct {
	name    string
	stories func(machines []string) iter.Seq[story]
}

// The guarantees promise the first six. A SIGKILL survives those with no reboot.
var kinds = []kind{
	{"a reboot beside a crash", pairs(func(x, y string) story { return story{crashed: x, stops: []string{y}, rebooted: y} })},
	{"a reboot beside a stop", pairs(func(x, y string) story { return story{stops: []string{x, y}, rebooted: y} })},
	{"a death during a reboot", pairs(func(_, y string) story { return story{stops: []string{y}, rebooted: y} })},
	{"a restart beside a crash", pairs(func(x, y string) story { return story{crashed: x, stops: []string{y}} })},
	{"a restart beside a stop", pairs(func(x, y string) story { return story{stops: []string{x, y}} })},
	{"a death during a restart", pairs(func(_, y string) story { return story{stops: []string{y}} })},
	{"that, with a link cut", cutLinks},
	{"a full stop that loses a minority", fullStops},
}

// pairs loses the first machine of each.
func pairs(tell func(x, y string) story) func([]string) iter.Seq[story] {
	return func(machines []string) iter.Seq[story] {
		return func(yield func(story) bool) {
			for _, x := range machines {
				for _, y := range machines {
					s := tell(x, y)
					s.lost = []string{x}
					if x != y && !yield(s) {
						return
					}
				}
			}
		}
	}
}

func cutLinks(machines []string) iter.Seq[story] {
	return func(yield func(story) bool) {
		for s := range pairs(func(_, y string) story { return story{stops: []string{y}} })(machines) {
			for _, other := range machines {
				s.cut = [2]string{s.stops[0], other}
				if other != s.stops[0] && !yield(s) {
					return
				}
			}
		}
	}
}

func fullStops(machines []string) iter.Seq[story] {
	return func(yield func(story) bool) {
		for _, order := range orders(machines) {
			for set := range 1 << len(machines) {
				s := story{stops: order}
				for i, machine := range machines {
					if set>>i&1 == 1 {
						s.lost = append(s.lost, machine)
					}
				}
				if 2*len(s.lost) < len(machines) && !yield(s) {
					return
				}
			}
		}
	}
}

func orders(machines []string) (all [][]string) {
	if len(machines) == 0 {
		return [][]string{nil}
	}
	for i, first := range machines {
		for _, rest := range orders(slices.Delete(slices.Clone(machines), i, i+1)) {
			all = append(all, append([]string{first}, rest...))
		}
	}
	return all
}
