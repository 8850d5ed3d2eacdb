package admin

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	// renewEvery is how often a standby looks which nodes there are, and moves its hold.
	renewEvery = time.Minute
	// surveyPatience is how long the other nodes have to look at the place, once one has.
	surveyPatience = 2 * time.Second
)

// Standby is restore.Source on a cluster's nodes. It is not safe for concurrent use.
type Standby struct {
	// From is the place.
	From string
	// Unheld is told if the files cannot be kept from a prune.
	Unheld func(error)

	client     *Client
	identities []string
	lifetime   context.Context
	nodes      *Loaders
	cluster    string
	run        uint64
	// retire ends the wait for those of them that have failed.
	retire          func()
	foundAt, heldAt time.Time
	// fork is what the last survey of a follower has found.
	fork       backup.Fork
	surveyedAt time.Time
}

// Standby works until ctx ends.
func (c *Client) Standby(ctx context.Context, from string, identities []string) (*Standby, error) {
	s := &Standby{From: from, Unheld: func(error) {}, client: c, identities: identities, lifetime: ctx, run: rand.Uint64(), retire: func() {}}
	return s, s.findNodes()
}

// findNodes never turns to another cluster, whichever answers at the same addresses.
func (s *Standby) findNodes() error {
	if time.Since(s.foundAt) < renewEvery {
		return nil
	}
	ctx, cancel := context.WithCancel(s.lifetime)
	nodes, _, err := s.client.newLoaders(ctx, s.cluster, s.run, s.From, s.identities)
	if err != nil {
		cancel()
		return err
	}
	s.retire()
	s.nodes, s.cluster, s.retire, s.foundAt = nodes, nodes.Cluster, cancel, time.Now()
	return nil
}

// Cluster returns the standby's ID.
func (s *Standby) Cluster() string { return s.cluster }

// Parallel is as for Loaders.
func (s *Standby) Parallel() int { return s.nodes.Parallel() }

// Swap has some node do it.
func (s *Standby) Swap(ctx context.Context, was, next *seampb.Standby, system []*seampb.SystemRecord) (*seampb.Standby, error) {
	resp, err := onSomeNode(ctx, s.nodes, func(c restore.RestoreClient, ctx context.Context, _ *restore.Request, _ ...grpc.CallOption) (*restore.SwapResponse, error) {
		return c.Swap(ctx, &restore.SwapRequest{Cluster: s.nodes.Cluster, Was: was, Next: next, System: system, Version: version.Newest})
	}, keys.Span{})
	return resp.GetStandby(), err
}

// Next has some node look at the place.
func (s *Standby) Next(ctx context.Context, record *seampb.Standby, w restore.Want) (restore.Round, error) {
	if err := s.findNodes(); err != nil {
		return restore.Round{}, err
	}
	l := *s.nodes
	l.from, l.since, l.at, l.whole = s.From, w.Since, w.At, w.Whole
	d, err := onSomeNode(ctx, &l, restore.RestoreClient.Describe, keys.Span{})
	if err != nil {
		return restore.Round{}, err
	}
	l.backup, l.at, l.whole, l.base = record.Backup, d.Manifest.GetTimestamp(), d.Whole, w.Since
	if d.Whole {
		l.base = d.Base
	}
	if d.Whole || time.Since(s.heldAt) >= renewEvery {
		s.heldAt = time.Now()
		s.Unheld(s.client.Hold(ctx, l.hold()))
	}
	fork := backup.Fork(d.Fork)
	if fork == 0 {
		fork = s.earlierFork(ctx, record)
	}
	return restore.Round{Outline: d.Manifest, Reach: backup.Reach{Latest: d.Reached, Lead: time.Duration(d.Lead), Fork: fork}, Whole: d.Whole, Load: l.Load}, nil
}

// earlierFork looks now and then for a copy's manifest that ends before the standby's time, which no round sees.
// So the standby stops soon after one has landed, while an opening would still find it.
func (s *Standby) earlierFork(ctx context.Context, record *seampb.Standby) backup.Fork {
	if since := time.Since(s.surveyedAt); since >= renewEvery || s.fork != 0 && since >= surveyPatience {
		s.surveyedAt = time.Now()
		if reach, err := s.Survey(ctx, record); err == nil { // the rounds report a place that fails
			s.fork = reach.Fork
		}
	}
	return s.fork
}

// Survey returns the latest time that any node sees in the place, and the place's fork. One node may see an old copy of it, or none.
func (s *Standby) Survey(ctx context.Context, record *seampb.Standby) (reach backup.Reach, _ error) {
	if err := s.findNodes(); err != nil {
		return reach, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := *s.nodes
	l.from, l.since, l.survey = s.From, record.Through, true
	type answer struct {
		*restore.Description
		err error
	}
	answers := make(chan answer, len(l.Addresses))
	asked := l.turns.unbenched(l.Addresses)
	for _, addr := range asked {
		go func() {
			d, err := onNode(ctx, &l, addr, restore.RestoreClient.Describe, keys.Span{})
			answers <- answer{d, err}
		}()
	}
	var failure, lost error
	for range asked {
		a := <-answers
		if Code(a.err) == codes.DataLoss {
			lost = a.err
		}
		if a.err != nil {
			failure = cmp.Or(failure, a.err)
			continue
		} else if reach.Latest == 0 {
			defer time.AfterFunc(surveyPatience, cancel).Stop()
		}
		if a.Reached >= reach.Latest {
			reach.Latest, reach.Doubts = a.Reached, a.Doubts
		}
		reach.Fork = cmp.Or(reach.Fork, backup.Fork(a.Fork))
	}
	if lost != nil && reach.Latest <= record.Through {
		return backup.Reach{}, lost
	} else if reach.Latest == 0 {
		return reach, cmp.Or(failure, error(&Error{"the cluster", codes.Unavailable, "no node answers"}))
	}
	return reach, nil
}

// Release lets a prune have the files that were held.
func (s *Standby) Release(ctx context.Context, record *seampb.Standby) error {
	l := *s.nodes
	l.from, l.backup, l.since, l.base = s.From, record.Backup, record.Through, record.Through
	return l.Release(ctx)
}
