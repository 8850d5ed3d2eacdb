package raftgroup

// A follower that was away is sent entries from the log's files, at a system call
// each. Unchecked, that would be megabytes in one step, for every range at
// once, while the worker's requests waited. So each round has an allowance, and
// the leaders that find it spent take turns in later rounds.

// replayBytes of an entry cost about as much as reading one at all.
const replayBytes = 2 << 10

// readFor appends to dst the entries of one append to a follower, or none if they must wait.
func (g *Group) readFor(dst [][]byte, lo, hi uint64) [][]byte {
	if lo > g.applied.Index || g.log.Cached(lo) {
		return g.read(dst, lo, hi, maxAppendBytes)
	}
	allowance := g.host.ReplayAllowance()
	if *allowance <= 0 {
		if l := g.leader; !l.awaitsReplay {
			l.awaitsReplay = true
			g.host.AwaitReplay(g)
		}
		return nil
	}
	dst = g.read(dst, lo, min(hi, lo+uint64(*allowance)), maxAppendBytes)
	for _, e := range dst {
		*allowance -= 1 + len(e)/replayBytes
	}
	return dst
}

// ResumeReplay sends more to the followers that are behind. The host calls it after AwaitReplay.
func (g *Group) ResumeReplay() {
	if !g.Leads() {
		return
	}
	l := g.leader
	l.awaitsReplay = false
	for _, f := range l.followers {
		if f.match < g.applied.Index && !g.leavesBehind(f) {
			g.replicate(f)
		}
	}
}
