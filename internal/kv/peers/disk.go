package peers

import (
	"slices"
	"time"
)

// A slow disk is sick in the middle of every sync and well between them, so health alone cannot say which of two is
// better. Each store therefore also tells its peers how long its disk takes. Leaders leave a sick store only for
// disks that are much quicker, and timers that wait for a sync stretch with it.
const (
	// outdoFactor is how many times quicker than another a disk must be to count as better.
	outdoFactor = 3
	// loneSync is the most that one long sync counts for, since a disk that hung once is not slow.
	loneSync = 3 * time.Second
	// A sync is remembered for so many times its own length, and at least for leastMemory.
	syncMemory, leastMemory = 4, 10 * time.Second
	// slowToTakeOver is the sync from which a change of leader pauses a range for longer than balance is worth.
	slowToTakeOver = 200 * time.Millisecond
)

// DiskTimes is what a store says of its disk.
type DiskTimes struct {
	// Stall is how long it has been waiting for it, and Usual how long its last few syncs took.
	Stall, Usual time.Duration
}

func (d DiskTimes) wait() time.Duration { return max(d.Stall, d.Usual) }

// Outdoes reports whether a disk is shown to be better than another.
func (d DiskTimes) Outdoes(other DiskTimes) bool { return outdoFactor*d.wait() < other.wait() }

// WorthLeading reports whether a store may be given a leader that could as well stay on another.
func (d DiskTimes) WorthLeading(leader DiskTimes) bool {
	return d.wait() < slowToTakeOver || d.Outdoes(leader)
}

// Sync is how long to allow for one sync. It stays bounded while the disk hangs.
func (d DiskTimes) Sync() time.Duration { return max(d.Usual, min(d.Stall, loneSync)) }

// RecentSyncs remembers the last few syncs of one kind.
type RecentSyncs [3]struct{ took, endedAt time.Duration }

// Note takes a sync that has just ended.
func (r *RecentSyncs) Note(took, now time.Duration) {
	copy(r[1:], r[:])
	r[0].took, r[0].endedAt = took, now
}

// Usual is the longest of them, as far as a second bears it out.
func (r *RecentSyncs) Usual(now time.Duration) time.Duration {
	var took [len(r)]time.Duration
	for i, s := range r {
		if now < s.endedAt+max(syncMemory*s.took, leastMemory) {
			took[i] = s.took
		}
	}
	slices.Sort(took[:])
	return max(min(took[len(r)-1], loneSync), took[len(r)-2])
}

// NoteDisk records what this store is to say of its disk.
func (t *Table) NoteDisk(d DiskTimes) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.disk = d
}

// Disk returns what a store, which may be this one, last said of its disk. A silent one says nothing.
func (t *Table) Disk(store uint64) DiskTimes {
	t.mu.Lock()
	defer t.mu.Unlock()
	if store == t.self {
		return t.disk
	}
	if p := t.peers[store]; p != nil && p.health != Silent {
		return p.disk
	}
	return DiskTimes{}
}
