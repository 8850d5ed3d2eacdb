package backupapi

// Copies of the nodes' folders have the cluster's jobs, and would take its places before it could. So a job names some of the
// folders that run it, and on copies of those it waits for a command. That is as safe after a move as in a drill (R42).

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/system"
)

const (
	// maxHomes is how many folders a job names.
	maxHomes = 5
	// An owner asks for them once in homesEvery, so that the job outlasts moves of one node after another.
	homesEvery, homesWithin = time.Second, 2 * time.Second

	pausedOnCopies = `it is paused, since the nodes run on copies of their folders; if this is the real cluster, run "seam backup" to that place, and otherwise "seam backup stop"`
)

// Identify describes the node's data folder.
func (s *Service) Identify(_ context.Context, req *IdentifyRequest) (*IdentifyResponse, error) {
	if s.cfg.ClusterID() != req.Cluster {
		return nil, notRunningIn(req.Cluster)
	}
	return s.identify(), nil
}

func (s *Service) identify() *IdentifyResponse {
	home, copied := s.cfg.Folder()
	return &IdentifyResponse{Home: home, Copied: copied}
}

// survey yields this node's answer, and then those of a few others as they come. Every node chooses much the same ones.
func (s *Service) survey(ctx context.Context) iter.Seq[*IdentifyResponse] {
	return func(yield func(*IdentifyResponse) bool) {
		if !yield(s.identify()) {
			return
		}
		others := slices.DeleteFunc(s.cfg.Nodes(), func(n *seampb.Address) bool { return !n.Live || n.Addr == s.cfg.Addr })
		slices.SortFunc(others, func(a, b *seampb.Address) int { return cmp.Compare(a.Store, b.Store) })
		others = others[:min(len(others), maxHomes-1)]
		ctx, cancel := context.WithTimeout(ctx, homesWithin)
		defer cancel()
		answers := make(chan *IdentifyResponse, len(others))
		for _, n := range others {
			go func() { answers <- s.askToIdentify(ctx, n.Addr) }()
		}
		for range others {
			if answer := <-answers; answer != nil && !yield(answer) {
				return
			}
		}
	}
}

// askToIdentify returns nil if a node does not answer, or has an earlier release.
func (s *Service) askToIdentify(ctx context.Context, addr string) *IdentifyResponse {
	conn, err := s.cfg.Connect(addr)
	if err != nil {
		return nil
	}
	answer, _ := NewCopierClient(conn).Identify(ctx, &IdentifyRequest{Cluster: s.cfg.ClusterID()})
	return answer
}

// onCopies reports whether some answers show a job to be on copies. One folder that it names shows that it is not.
// A job of an earlier release names none, and goes by what most nodes found as they started.
func onCopies(j *seampb.BackupJob, answers iter.Seq[*IdentifyResponse]) bool {
	copies, lead := j.Error == pausedOnCopies, 0
	for a := range answers {
		i := slices.IndexFunc(j.Homes, func(h *seampb.Home) bool { return h.Store == a.Home.GetStore() })
		switch {
		case i >= 0 && j.Homes[i].EqualVT(a.Home):
			return false
		case i >= 0:
			copies = true
		case a.Copied:
			lead++
		default:
			lead--
		}
	}
	return copies || lead > 0
}

// pause says why a job has no owner, unless its record has changed since it was seen.
func (s *Service) pause(ctx context.Context, seen *seampb.BackupJob) {
	_ = s.cfg.System.Update(ctx, func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) { // the next look tries again
		st, err := s.cfg.Store()
		j := c.Backup(seen.To)
		if err != nil || !j.EqualVT(seen) || j.Error == pausedOnCopies {
			return nil, err
		}
		s.cfg.Logger.Warn("a backup is not running", "to", j.To, "why", pausedOnCopies)
		now, _ := st.Time()
		j.Owner, j.Error = "", pausedOnCopies
		return c.PutBackup(j, now)
	})
	sleep.For(ctx, retryAfter)
}

// settle has a job name some folders first, in the place of any others of their stores.
func settle(j *seampb.BackupJob, homes ...*seampb.Home) {
	var named []*seampb.Home
	for _, h := range slices.Concat(homes, j.Homes) {
		if h != nil && len(named) < maxHomes && !slices.ContainsFunc(named, func(n *seampb.Home) bool { return n.Store == h.Store }) {
			named = append(named, h)
		}
	}
	if j.Error == pausedOnCopies {
		j.Error = ""
	}
	j.Homes = named
}

// watchHomes keeps an owner's list of folders up to date.
func (o *owner) watchHomes(ctx context.Context) {
	for going := true; going; going = sleep.For(ctx, homesEvery) {
		var homes []*seampb.Home
		for answer := range o.survey(ctx) {
			homes = append(homes, answer.Home)
		}
		o.homes.Store(&homes)
	}
}
