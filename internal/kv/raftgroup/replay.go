package raftgroup

// A follower that was away is sent entries from the log's files, at a system call
// each. Unchecked, that would be megabytes in one step, for every range at
// once, while the worker's requests waited. So each round has an allowance, and
// the leaders that find it spent take turns in later rounds. Entries that are not even in
// the kernel's cache are fetched in the background first.

// replayBytes of an entry cost about as much as reading one at all.
const replayBytes = 2 << 10

// readFor appends to dst the entries of one append to a follower, or none if they must wait.
// Each follower has a fetch of its own, or one that is far behind would keep the others from theirs.
func (g *Group) readFor(f *follower, dst [][]byte, hi uint64) [][]byte {
	lo := f.next
	if lo > g.log.applied.Index || g.log.entries.Cached(lo) {
		return g.log.read(dst, lo, hi, maxAppendBytes)
	}
	allowance := g.host.ReplayAllowance()
	switch {
	case f.fetching:
		return nil
	case *allowance <= 0:
		g.awaitReplay()
		return nil
	case f.fetched == lo: // it is not asked about again, so that the follower gets on
		f.fetched, dst = 0, g.log.read(dst, lo, lo+1, 0)
	default:
		dst = g.readCached(f, dst, lo, min(hi, lo+uint64(*allowance)))
	}
	for _, e := range dst {
		*allowance -= 1 + len(e)/replayBytes
	}
	return dst
}

// readCached reads what needs no disk. If that is nothing, it starts a fetch.
func (g *Group) readCached(f *follower, dst [][]byte, lo, hi uint64) [][]byte {
	entries, fetch, err := g.log.entries.TryEntries(dst, lo, hi, maxAppendBytes)
	if err != nil {
		g.host.Fail(err)
	}
	if fetch != nil {
		f.fetching = true
		g.host.Fetch(func() error { fetch(); return nil }, func() {
			if f.fetching, f.fetched = false, lo; g.Leads() {
				g.awaitReplay()
			}
		})
	}
	return entries
}

func (g *Group) awaitReplay() {
	if l := g.leader; !l.awaitsReplay {
		l.awaitsReplay = true
		g.host.AwaitReplay(g)
	}
}

// ResumeReplay sends more to the followers that are behind. The host calls it after AwaitReplay.
func (g *Group) ResumeReplay() {
	if !g.Leads() {
		return
	}
	l := g.leader
	l.awaitsReplay = false
	for _, f := range l.followers {
		if f.match < g.log.applied.Index && !g.leavesBehind(f) {
			g.replicate(f)
		}
	}
}
