package store

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/raftgroup"
)

const (
	// logCommitsAfter is about how long a commit index is known only in memory.
	logCommitsAfter = time.Second
	// A round logs only so many, and the next are due after commitsGap. Thousands at once would hold up its requests for milliseconds.
	maxCommits, commitsGap = 64, time.Millisecond
)

// commits has a worker's groups whose commit indexes have risen. They share writes to the log.
type commits struct {
	// groups is in the order in which they rose. The first logging of them are being logged, from due on.
	groups  []*raftgroup.Log
	logging int
	due     time.Duration
	// restDue is when those after them are due.
	restDue time.Duration
}

// LogCommitLater implements raftgroup.Host.
func (w *worker) LogCommitLater(g *raftgroup.Log) {
	c := &w.commits
	if len(c.groups) == c.logging {
		if c.restDue = w.now + logCommitsAfter; c.logging == 0 {
			c.due = c.restDue
		}
	}
	c.groups = append(c.groups, g)
}

func (c *commits) logIfDue(now time.Duration) {
	if now < c.due {
		return
	} else if c.logging == 0 {
		c.logging = len(c.groups)
	}
	n := min(c.logging, maxCommits)
	prefetch.Each(c.groups[:n], raftgroup.CommitDepth, func(g **raftgroup.Log, depth int) { (*g).PrefetchCommit(depth) }, func(g **raftgroup.Log) { (*g).SaveCommit() })
	c.groups, c.logging, c.due = slices.Delete(c.groups, 0, n), c.logging-n, now+commitsGap
	if c.logging == 0 {
		c.due = c.restDue
	}
}
