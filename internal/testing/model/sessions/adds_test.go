//go:build !race

package sessions

import "slices"

// An escrow is what a Lock asks for, or what a lock has. That of an exclusive lock is zero.
type escrow struct {
	adds, floored bool
	// allowance is the most that the holder may take. If it is negative, the holder must give before it takes.
	allowance int8
	sequencer int8
}

// A receipt names the lock under which an add was made. No two locks on a key have the same grant.
type receipt struct{ at, grant int8 }

func escrowFor(wanted []use, sequencer int8) escrow {
	e := escrow{adds: true, sequencer: sequencer}
	for _, u := range wanted {
		if !u.quiet() {
			return escrow{}
		}
		e.floored, e.allowance = e.floored || u.floored(), e.allowance+max(-u.delta(), 0)
	}
	return e
}

func (m *model) excludes(held lock, asks escrow) bool {
	switch {
	case held.grant == 0:
		return false
	case held.adds && asks.adds:
		return held.sequencer != asks.sequencer && m.off != sequencersExclude
	case held.adds:
		return m.off != addLockExcludesExclusive
	case asks.adds:
		return m.off != exclusiveExcludesAddLock
	}
	return m.off != lockExcludes
}

// allow grants what the counter can spare above every holder's floor, if the others take all that they may.
func (m *model) allow(s *state, session, k int, asks escrow) escrow {
	if !asks.adds {
		return asks
	}
	key := &s.keys[k]
	spare, floored := m.balance(k, key.applied()), asks.floored
	if m.off == allowanceCountsDeferred {
		spare = m.balance(k, key.present())
	}
	for other, l := range key.locks {
		if other == session {
			continue
		}
		if m.off != allowanceCountsOthers && (l.allowance > 0 || m.off == negativeAllowanceSparesNothing) {
			spare -= l.allowance
		}
		floored = floored || l.floored && m.off != allowanceKeepsOthersFloors
	}
	if floored {
		asks.allowance = min(asks.allowance, spare)
	}
	if m.off == allowanceMayBeNegative {
		asks.allowance = max(asks.allowance, 0)
	}
	return asks
}

// covers reports whether a call may run under a lock. One that may not is never declined: it waits for another lock.
func (m *model) covers(l *slot, k int, u use) bool {
	switch {
	case !l.adds, u == gives:
		return true
	case !u.quiet():
		return m.off == onlyQuietAddsShare
	case u.floored() && !l.floored && m.off != lockHasHoldersFloor:
		return false
	}
	return m.fits(l, k) || u.floored() && m.off == shortIsNoDecline || m.off == addsStayWithinAllowance
}

// fits reports whether the allowance has room for the batch to take 1 more.
func (m *model) fits(l *slot, k int) bool { return m.sum(k, l.value)-1 >= -l.allowance }

// sum returns what the calls in a value have added to a key.
func (m *model) sum(k int, v value) (sum int8) {
	for i, c := range m.calls {
		if v.adds>>i&1 == 1 || slices.Contains(v.writes[:], int8(i+1)) {
			sum += c.uses[k].delta()
		}
	}
	return sum
}

func (m *model) balance(k int, v value) int8 { return m.opening[k] + m.sum(k, v) }

func (m *model) plus(v, delta value) value {
	if v.adds&delta.adds != 0 {
		m.fail("an add applies twice")
	}
	v.adds |= delta.adds
	return v
}

// applied returns the newest version with the deferred adds.
func (k *key) applied() value {
	v := k.present()
	for _, d := range k.deferred {
		v.adds |= d.value.adds
	}
	return v
}

// deferAdd keeps the deferred adds in order, with one entry for each timestamp.
func (m *model) deferAdd(key *key, v version, grant int8) {
	for i := range m.calls {
		if v.value.adds>>i&1 == 1 {
			key.receipts[i] = receipt{v.at, grant}
		}
	}
	list := key.deferred[:]
	i := slices.IndexFunc(list, func(d version) bool { return d.at == 0 || d.at >= v.at })
	if list[i].at == v.at && m.off != equalTimestampsShareVersion {
		list[i].value = m.plus(list[i].value, v.value)
		return
	}
	copy(list[i+1:], list[i:])
	list[i] = v
}

// fold makes versions of the deferred adds beneath which no remaining lock can write.
func (m *model) fold(s *state, k int) {
	key := &s.keys[k]
	for v := key.deferred[0]; v.at != 0; v = key.deferred[0] {
		if key.locked() && v.at > key.earliest().grant && m.off != foldWaitsForEarlierGrants {
			return
		}
		m.store(s, k, version{v.at, m.plus(key.present(), v.value)})
		copy(key.deferred[:], key.deferred[1:])
		key.deferred[nVersions-1] = version{}
		for i, r := range key.receipts {
			if r.at == v.at && m.off == versionKeepsReceipts {
				key.receipts[i] = receipt{}
			}
		}
	}
}

// shows is the question of R30's audit and of R32's proof: has the add with this timestamp and grant applied?
func (m *model) shows(key *key, r receipt) bool {
	return slices.ContainsFunc(key.receipts[:], func(kept receipt) bool {
		return kept.at == r.at && (kept.grant == r.grant || m.off == receiptNamesGrant)
	})
}

// checkAdds asks about every committed add in every state, since a lock could be lost in any of them.
func (m *model) checkAdds(s *state, k int) {
	key := &s.keys[k]
	if at := key.deferred[0].at; at != 0 && at <= s.truth.resolved[k] {
		m.fail("a read at a resolved timestamp misses an add")
	}
	for i := range m.calls {
		r := s.truth.added[i][k]
		if r.at == 0 {
			continue
		}
		switch applied, shown := key.applied().adds>>i&1 == 1, m.shows(key, r); {
		case shown && !applied:
			m.fail("an add that has not applied passes for one that has")
		case applied && !shown:
			m.fail("an add that has applied would be taken for lost")
		}
	}
}

// checkFloor judges a new version as a feed would. The adds that share it may be put in any order.
func (m *model) checkFloor(k int, before, after value) {
	floored, balance := false, m.balance(k, after)
	for i, c := range m.calls {
		if (after.adds&^before.adds)>>i&1 == 1 {
			if floored = floored || c.uses[k] == takes; c.uses[k] == spends {
				balance++
			}
		}
	}
	if floored && balance < 0 {
		m.fail("the history shows a debit beneath its floor")
	}
}
