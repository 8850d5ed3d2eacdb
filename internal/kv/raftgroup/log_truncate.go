package raftgroup

import "github.com/seamkv/seam/internal/kv/rangestate"

// Durable is the index up to which the applied state would survive a power cut.
func (l *Log) Durable() uint64 { return l.durable }

// MadeDurable raises Durable.
func (l *Log) MadeDurable(index uint64) { l.durable = max(l.durable, index) }

// raiseKept takes an index up to which every replica has the log, and reports whether that is news.
func (l *Log) raiseKept(index uint64) (news bool) {
	news, l.kept = index > l.kept, max(l.kept, index)
	return news
}

// truncatable reports whether the log has any entry that the engine no longer needs (R17).
func (l *Log) truncatable() bool { return l.durable >= l.firstIndex() }

// truncate drops what the engine no longer needs, up to an index after which a snapshot holds the log.
// While there is room, it keeps log.max-entries for a replica that lags.
func (l *Log) truncate(held uint64, state rangestate.State) {
	index := min(l.durable, held)
	if l.roomy() && !l.owesInVain() {
		owed := min(l.applied.Index, uint64(l.env.Settings().LogMaxEntries))
		if state.GetDisputed() { // it logs little, and a party may be sent no snapshot (R22)
			owed = l.applied.Index
		}
		index = min(index, max(l.kept, l.applied.Index-owed))
	}
	if index >= l.firstIndex() {
		l.entries.Truncate(index)
	}
}

// owesInVain reports whether room is getting short, and the replica that lags needs a snapshot whatever is kept.
// Such a log goes first, so that other ranges need none.
func (l *Log) owesInVain() bool {
	return l.kept > 0 && l.kept+1 < l.firstIndex() && l.gettingShort()
}

// roomy reports whether the logs may keep entries for those that lag. See raftlog.Options.MaxBytes.
func (l *Log) roomy() bool { return l.env.Log.LiveBytes() <= l.env.Settings().LogMaxBytes/2 }

// gettingShort reports whether half of that room is taken.
func (l *Log) gettingShort() bool { return l.env.Log.LiveBytes() > l.env.Settings().LogMaxBytes/4 }
