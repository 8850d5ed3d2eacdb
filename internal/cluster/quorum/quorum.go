// Package quorum says when a range's voters have agreed, given that some of them
// may have forgotten what they promised (R19).
//
// An old copy of a disk looks, from inside, like an honest restart. So a store that
// cannot prove its disk current draws a new incarnation, a random ID, and each range
// records its members' incarnations in its log. A word is a vote, an acknowledgement
// or the confirmation of a read, and names its sender's incarnation.
//
// A word counts in full only if whoever counts it has applied the record of that
// incarnation, and has logged no other in its place. The record was made after the
// restart and committed without trusting that store, so whoever applied it holds
// everything that the store had helped to commit.
//
// Any other word counts only in a wide quorum. That is all the voters that are not gone, provided that they
// share two stores with every majority, and so would still meet each if one store had forgotten all.
// No operator's word makes a smaller one: such a range waits for its disks, or is salvaged.
package quorum

import (
	"math/bits"
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// A Set holds members, each as the bit of its position in Config.Members.
type Set uint32

// At returns the set of the one member at a position.
func At(position int) Set { return 1 << position }

// Has reports whether the member at a position is in the set.
func (s Set) Has(position int) bool { return s&At(position) != 0 }

// Len counts the members in the set.
func (s Set) Len() int { return bits.OnesCount32(uint32(s)) }

// Member is a replica of the range.
type Member struct {
	Replica, Store uint64
	// Incarnation is the one whose words count in full, or 0 if none does.
	Incarnation uint64
}

// Config is a range's members, as one replica counts them. It is immutable.
type Config struct {
	Members []Member
	// halves are the voters before and after a change. They differ only in a joint configuration.
	halves [2]Set
	// young is set if the range has never had a third member.
	young bool
	// room keeps the members on the same cache lines: every message needs them.
	room [4]Member
}

// New returns the configuration of a descriptor, which may be nil. trusted gives
// each replica's Incarnation.
func New(desc *seampb.Descriptor, trusted func(replica uint64) uint64) *Config {
	c := &Config{young: len(desc.GetMembers()) == 2 && desc.NextReplica == 3}
	c.Members = c.room[:0]
	for i, m := range desc.GetMembers() {
		c.Members = append(c.Members, Member{m.Replica, m.Store, trusted(m.Replica)})
		if m.VotedBefore() {
			c.halves[0] |= At(i)
		}
		if m.VotesAfter() {
			c.halves[1] |= At(i)
		}
	}
	return c
}

// Position returns where a replica is in Members, or -1.
func (c *Config) Position(replica uint64) int {
	for i := range c.Members {
		if c.Members[i].Replica == replica {
			return i
		}
	}
	return -1
}

// OnStore returns where a store's replica is in Members, or -1.
func (c *Config) OnStore(store uint64) int {
	for i := range c.Members {
		if c.Members[i].Store == store {
			return i
		}
	}
	return -1
}

// Full reports whether a word from that incarnation of a replica counts in full.
func (c *Config) Full(replica, incarnation uint64) bool {
	i := c.Position(replica)
	return i >= 0 && incarnation != 0 && c.Members[i].Incarnation == incarnation
}

// Young reports whether the range has never had a third member. Old copies of its disks may then know nothing of the cluster's growth.
func (c *Config) Young() bool { return c.young }

// Voters returns the members that vote in either half.
func (c *Config) Voters() Set { return c.halves[0] | c.halves[1] }

// Where returns the members that match.
func (c *Config) Where(match func(Member) bool) (s Set) {
	for i, m := range c.Members {
		if match(m) {
			s |= At(i)
		}
	}
	return s
}

// Stores returns the stores of a set's members, in order.
func (c *Config) Stores(s Set) (stores []uint64) {
	for i, m := range c.Members {
		if s.Has(i) {
			stores = append(stores, m.Store)
		}
	}
	slices.Sort(stores)
	return stores
}

// Majority reports whether the set holds a majority of each half.
func (c *Config) Majority(s Set) bool {
	return (s&c.halves[0]).Len() >= majority(c.halves[0]) && (s&c.halves[1]).Len() >= majority(c.halves[1])
}

// Seconds returns the voters of which any so many make a majority with one member. In a joint
// configuration it leaves out those that vote in only one half.
func (c *Config) Seconds(position int) (among Set, needed int) {
	self := At(position)
	for _, half := range c.halves {
		needed = max(needed, majority(half)-(half&self).Len())
	}
	return c.halves[0] & c.halves[1] &^ self, needed
}

func majority(half Set) int { return half.Len()/2 + 1 }

// wide is the least size of a wide quorum: both of two voters, all of three, four of five, and more than a sole voter has.
func wide(half Set) int { return half.Len() - majority(half) + 2 }

// A Word is one replica's vote or acknowledgement.
type Word struct {
	Replica, Incarnation uint64
	// Index is how much of the log an acknowledgement covers.
	Index uint64
}

// Descent is what is known of how a word's incarnation follows one that its range has recorded.
// A wide quorum allows for one store that has forgotten, and for no more.
type Descent int

const (
	// Unproven is a reboot, for all that is known.
	Unproven Descent = iota
	// Forgetful is a disk that is known to lack some of what the recorded incarnation had.
	Forgetful
	// Rival is a process that has never heard of the recorded incarnation, which ran on a copy of its folder.
	// So is one that does not hold its store's tenure, or no longer does: there is nothing to judge its disk by.
	Rival
)

// Disks is what a node has heard of the stores' disks. The evidence is each store's count of syncs, which only grows.
type Disks interface {
	// Descent says how an incarnation of a store follows a recorded one.
	Descent(store, incarnation, recorded uint64) Descent
	// Reached returns the most syncs that a store was heard to make in an incarnation.
	Reached(store, incarnation uint64) uint64
	// Witness takes in another node's Reached. It is kept only if it shows the store's present disk to be old.
	Witness(store, incarnation, syncs uint64)
	// Trust notes that a quorum has needed the word of an incarnation, which follows a recorded one.
	// It reports whether the note would outlast this node. Until then it must be called again.
	Trust(store, incarnation, recorded uint64, how Reliance) bool
}

// Reliance is how a quorum rests on a word that does not count in full.
type Reliance int

const (
	// Wary is on a disk that is known to have forgotten, for which the others make up.
	Wary Reliance = iota
	// Shared is on one that passes for sound, and for which they could.
	Shared
	// Sole is on one for which they could not, since another has forgotten or is gone.
	Sole
)

// Misled reports whether quorums may have lost writes by taking so many old disks for sound. The others make up for one, unless the reliance was Sole.
func Misled(disks int, sole bool) bool { return disks > 1 || sole }

// Verdict is what some words amount to.
type Verdict int

const (
	// Short words are not enough.
	Short Verdict = iota
	// IfSurveyed words are a sole voter's, or a wide quorum that does without a voter which is gone, or those of a
	// young range's two voters if neither counts in full.
	// They are enough once no store is found to know of a newer descriptor.
	IfSurveyed
	// Enough words elect a leader, or commit an entry.
	Enough
)

// Count weighs the words that cover an index. gone holds the members whose stores
// are proved never to return.
func (c *Config) Count(words []Word, index uint64, gone Set) Verdict {
	var heard, full Set
	for _, w := range words {
		if i := c.Position(w.Replica); i >= 0 && w.Incarnation != 0 && w.Index >= index {
			heard |= At(i)
			if c.Members[i].Incarnation == w.Incarnation {
				full |= At(i)
			}
		}
	}
	verdict := min(countHalf(c.halves[0], heard, full, gone), countHalf(c.halves[1], heard, full, gone))
	if c.young && full == 0 {
		return min(verdict, IfSurveyed)
	}
	return verdict
}

func countHalf(half, heard, full, gone Set) Verdict {
	switch left := half &^ gone; {
	case (full & half).Len() >= majority(half):
		return Enough
	case heard&left != left:
		return Short
	case left == half && left.Len() >= wide(half):
		return Enough
	case left == half && left.Len() == 1, left.Len() >= wide(half):
		return IfSurveyed
	}
	return Short
}
