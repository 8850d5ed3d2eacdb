package store

import (
	"time"

	"github.com/seamkv/seam/internal/kv/raftgroup"
)

// logCommitsWithin bounds how long a commit index is known only in memory.
const logCommitsWithin = time.Second

// commits has a worker's groups whose commit indexes have risen. They share one write to the log.
type commits struct {
	groups []*raftgroup.Log
	due    time.Duration
}

// LogCommitLater implements raftgroup.Host.
func (w *worker) LogCommitLater(g *raftgroup.Log) {
	c := &w.commits
	if c.groups = append(c.groups, g); len(c.groups) == 1 {
		c.due = w.now + logCommitsWithin
	}
}

func (c *commits) logIfDue(now time.Duration) {
	if now < c.due {
		return
	}
	for _, g := range c.groups {
		g.SaveCommit()
	}
	clear(c.groups)
	c.groups = c.groups[:0]
}
