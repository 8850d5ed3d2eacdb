package replica

// checkpoint has the applied state made durable before long, so the log can be truncated.
func (r *Replica) checkpoint() {
	if r.upkeep.checkpointing || r.durable >= r.applied.index || !r.state.HasData() {
		return
	}
	r.upkeep.checkpointing = true
	index := r.applied.index
	r.host.AfterCheckpoint(func() {
		r.upkeep.checkpointing = false
		r.madeDurable(index)
		r.truncateLog()
		r.checkpoint()
	})
}

func (r *Replica) madeDurable(index uint64) {
	r.durable = max(r.durable, index)
	if r.state == Frozen {
		r.publish()
	}
}

// truncateLog drops the entries that are durably applied here (R17), and that
// every replica has or that are more than a lagging one is owed.
func (r *Replica) truncateLog() {
	g := r.raft
	if g == nil {
		return
	}
	index, roomy := r.durable, r.env.Log.LiveBytes() <= r.env.Settings.LogMaxBytes
	if g.leader != nil {
		kept := r.meta.Commit
		for _, f := range g.leader.followers {
			kept = min(kept, f.match)
			if r.host.Now() < f.holdUntil || roomy && f.offered && f.holdUntil != 0 {
				index = min(index, max(f.hold, f.match))
			}
		}
		g.kept = max(g.kept, kept)
	}
	if roomy {
		owed := min(r.applied.index, uint64(r.env.Settings.LogMaxEntries))
		index = min(index, max(g.kept, r.applied.index-owed))
	}
	if index >= r.log.FirstIndex() {
		r.log.Truncate(index)
	}
}
