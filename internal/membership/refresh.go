package membership

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/cluster/placement"
)

// Pauses that grow with the cluster, so that the work for each node does not.
const (
	// usagePause is between two reports of one store's usage. Every node hears
	// every report: some 70 a second at most, whatever the cluster's size.
	usagePause = 15 * time.Millisecond
	// A report that others should act on goes so many times sooner.
	startledSooner = 5
	// leisurePause is between two rounds of passing such reports on.
	leisurePause = 2 * time.Millisecond
	// mendPause is before exchanging the failure detector's whole state.
	mendPause = 5 * time.Millisecond
	// syncsPause is the least between two reports that differ only in their counts of syncs.
	syncsPause = time.Second
	// viewPause is between two views, however urgent the changes.
	viewPause = time.Millisecond
)

func (m *Membership) maintain() {
	ticker := time.NewTimer(tick)
	defer ticker.Stop()
	for notBefore := time.Now(); ; {
		select {
		case <-ticker.C:
			ticker.Reset(sleep.OnGrid(tick + tick/4))
			m.seekMissing()
		case <-m.poke:
		case <-m.ctx.Done():
			return
		}
		if early := time.Until(notBefore); early > 0 {
			sleep.About(m.ctx, early)
		}
		m.Refresh()
		notBefore = time.Now().Add(time.Duration(len(m.View().Members)) * viewPause)
	}
}

// Refresh publishes this store's facts and brings the view up to date, which
// would otherwise happen within a fraction of a second.
func (m *Membership) Refresh() {
	m.refreshing.Lock()
	defer m.refreshing.Unlock()
	now := time.Now()
	m.publish(now)
	routes, next := m.cfg.Directory.Changes(m.routesSeen, 0)
	m.routesSeen = next

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.protocol.Notice(routes) {
		m.pending = urgent
		signal(m.unsaved)
	}
	old := m.View()
	expired := !old.expires.IsZero() && now.After(old.expires)
	due := m.pending == atLeisure && now.Sub(m.spreadAt) >= time.Duration(len(m.roster.entries))*leisurePause
	if m.pending != urgent && !expired && !due || m.ctx.Err() != nil {
		return
	}
	view := m.roster.view(now)
	m.view.Store(view)
	if m.protocol.Upgrade(view) {
		m.cfg.Logger.Info("a version has risen", "cluster", m.protocol.agreed, "folder", m.protocol.required)
		signal(m.unsaved)
	}
	m.pending, m.spreadAt = unchanged, now
	m.spreadRecords()
	m.news.keepNeighbors()
	m.logChanges(old, view)
}

// SetDeadAfter replaces Config.DeadAfter.
func (m *Membership) SetDeadAfter(d time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.roster.deadAfter != d {
		m.roster.deadAfter, m.pending = d, urgent
	}
}

// publish gives this store's facts a new version, if they have changed enough or
// if a rumor has a higher one.
func (m *Membership) publish(now time.Time) {
	facts := m.cfg.Facts()
	if d := m.detector.Load(); d != nil {
		facts.Usage.NeedsTcp = d.needsTCP()
	}

	m.mu.Lock()
	own, rival := m.own, m.roster.rival
	m.protocol.locate(facts)
	facts.JoinIncomplete = m.protocol.joinIncomplete(m.View())
	facts.Usage.OtherCluster = m.other.shownAt(now)
	pause := time.Duration(len(m.roster.entries)) * usagePause
	if own != nil && startles(facts.Usage, own.Usage) {
		pause /= startledSooner
	}
	rested := now.Sub(m.publishedAt) >= pause
	// Pausing between contradictions keeps two nodes with one address from flooding the rest.
	contested := own != nil && rival > own.Version && now.Sub(m.contestedAt) >= tick
	if contested {
		m.contestedAt = now
		m.cfg.Logger.Warn("contradicting a rumor about this store or its address; if this repeats, another node shares one of them")
	}
	synced := facts.Usage.Syncs != own.GetUsage().GetSyncs() && now.Sub(m.publishedAt) >= syncsPause
	fresh := own == nil || contested || !sameButForUsage(facts, own) || rested && (synced || differs(facts.Usage, own.Usage))
	if fresh {
		facts.Version = after(rival)
		m.own, m.publishedAt = facts, now
	}
	m.mu.Unlock()
	if fresh {
		m.hear([]*Record{{Store: m.self.store, Facts: facts}})
	}
}

// startles reports whether a peer has been missed or found, a trouble or a slowness has begun or ended,
// or the replicas have doubled or halved, as they do only while a cluster grows.
func startles(now, was *Usage) bool {
	return len(now.Troubles) != len(was.Troubles) || now.Doubt != was.Doubt || now.Stalled != was.Stalled || now.Slowness.GetShed() != was.Slowness.GetShed() ||
		!slices.Equal(now.OldDisks, was.OldDisks) || !slices.Equal(now.Missed, was.Missed) || max(now.Replicas, was.Replicas) > 2*min(now.Replicas, was.Replicas)+4
}

// differs ignores a change of load within a twentieth, of a slow store's wait within a half,
// of data within a fiftieth, of history within a tenth, and of room within a hundredth of the disk.
func differs(now, was *Usage) bool {
	now = now.CloneVT()
	now.Syncs = was.Syncs
	if high := max(now.Load, was.Load); high-min(now.Load, was.Load) <= high/20 {
		now.Load = was.Load
	}
	if a, b := now.Slowness, was.Slowness; a != nil && a.Shed == b.GetShed() && max(a.Wait, b.Wait) <= 2*min(a.Wait, b.Wait) {
		now.Slowness = b
	}
	if high := max(now.DataBytes, was.DataBytes); high-min(now.DataBytes, was.DataBytes) <= high/50 {
		now.DataBytes = was.DataBytes
	}
	if high := max(now.HistoryBytes, was.HistoryBytes); high-min(now.HistoryBytes, was.HistoryBytes) <= max(high/10, now.DataBytes/50) {
		now.HistoryBytes = was.HistoryBytes
	}
	if max(now.FreeBytes-was.FreeBytes, was.FreeBytes-now.FreeBytes) <= now.DiskBytes/100 {
		now.FreeBytes = was.FreeBytes
	}
	return !now.EqualVT(was)
}

// logChanges reports stores that fall silent and what becomes of them, and those that turn out to be outdated.
func (m *Membership) logChanges(old, view *View) {
	if why := view.Refusal(); why != "" && why != old.Refusal() {
		m.cfg.Logger.Error("refusing all requests", "why", why)
	}
	words := map[placement.Status]string{placement.Live: "live", placement.Silent: "silent", placement.Dead: "dead", placement.Gone: "gone"}
	for _, member := range view.Members {
		if was, known := old.Member(member.Store); known && was.Status != member.Status {
			m.cfg.Logger.Info("a peer is now "+words[member.Status], "peer", member.Store, "addr", member.Facts.GetAddr())
		}
	}
}
