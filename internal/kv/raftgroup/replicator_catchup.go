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
func (r *Replicator) readFor(f *follower, dst [][]byte, hi uint64) [][]byte {
	lo := f.next
	if lo > r.log.applied.Index || r.log.entries.Cached(lo) {
		return r.log.read(dst, lo, hi, maxAppendBytes)
	}
	allowance := r.host.ReplayAllowance()
	switch {
	case f.fetching:
		return nil
	case *allowance <= 0:
		r.awaitReplay()
		return nil
	case f.fetched == lo: // it is not asked about again, so that the follower gets on
		f.fetched, dst = 0, r.log.read(dst, lo, lo+1, 0)
	default:
		dst = r.readCached(f, dst, lo, min(hi, lo+uint64(*allowance)))
	}
	for _, e := range dst {
		*allowance -= 1 + len(e)/replayBytes
	}
	return dst
}

// readCached reads what needs no disk. If that is nothing, it starts a fetch.
func (r *Replicator) readCached(f *follower, dst [][]byte, lo, hi uint64) [][]byte {
	entries, fetch, err := r.log.entries.TryEntries(dst, lo, hi, maxAppendBytes)
	if err != nil {
		r.host.Fail(err)
	}
	if fetch != nil {
		term := r.term
		f.fetching = true
		r.host.Fetch(func() error { fetch(); return nil }, func() {
			if r.term == term { // or f's memory may be another follower's
				f.fetching, f.fetched = false, lo
			}
			if r.leads() {
				r.awaitReplay()
			}
		})
	}
	return entries
}

func (r *Replicator) awaitReplay() {
	if !r.awaitsReplay {
		r.awaitsReplay = true
		r.host.AwaitReplay(r)
	}
}

// ResumeReplay sends more to the followers that are behind. The host calls it after AwaitReplay.
func (r *Replicator) ResumeReplay() {
	if !r.leads() {
		return
	}
	r.awaitsReplay = false
	for _, f := range r.followers {
		if f.match < r.log.applied.Index && !r.leavesBehind(f) {
			r.replicate(f)
		}
	}
}
