package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	// loadsAtOnce is how many parts one node works on.
	loadsAtOnce = 8
	// RestorePatience is how long the cluster may fail to get on with some piece of work.
	RestorePatience = 2 * time.Minute
	// A node that is at work is asked this often whether it is still there.
	pingEvery = time.Second
	// spreadPatience is how long ranges may fail to get more even before they are loaded where they are.
	spreadPatience = 4 * time.Second
	restorePause   = 200 * time.Millisecond
	// So many nodes try work that the files fail. One that has failed where another has not gets no more for blindFor.
	nodesPerPart, blindFor = 3, time.Minute
)

// Loaders is restore.Files on a cluster's nodes. Work that one of them fails to finish goes to another.
type Loaders struct {
	Manifest *backup.Manifest
	// These are as in restore.Description.
	Reached, Fork int64
	Lead          time.Duration
	Inexact       bool
	Doubts        []string
	// These are the new cluster's.
	Cluster     string
	Addresses   []string
	Authorities [][]byte
	// Follows is to be set if it is to be a standby.
	Follows bool

	client      *Client
	from        string
	identities  []string
	at, base    int64
	backup, run uint64
	// These are set for a standby's round.
	since         int64
	whole, survey bool
	turns         *turns
}

// newLoaders works until ctx ends. It also returns the nodes that are live. Unless cluster is given, it takes the one that answers.
func (c *Client) newLoaders(ctx context.Context, cluster string, run uint64, from string, identities []string) (_ *Loaders, live []string, _ error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	l := &Loaders{Cluster: cmp.Or(cluster, status.Cluster), client: c, from: from, identities: identities, run: run}
	for _, n := range status.Nodes {
		if n.Addr == "" || n.State == seampb.NodeStatus_GONE {
			continue
		}
		if l.Addresses = append(l.Addresses, n.Addr); n.State == seampb.NodeStatus_LIVE {
			live = append(live, n.Addr)
		}
	}
	l.turns = newTurns(ctx, l.Addresses, func(addr string) bool { return !MayPass(l.ping(ctx, addr)) })
	for _, addr := range l.Addresses {
		if !slices.Contains(live, addr) {
			l.turns.bench(addr, 0)
		}
	}
	return l, live, nil
}

// FindLoaders outlines what a place holds for a time, or for its latest if that is 0. Every node that answers must see the same.
func (c *Client) FindLoaders(ctx context.Context, from string, at int64, identities ...string) (*Loaders, error) {
	l, furthest, err := c.findLoaders(ctx, from, at, identities, "")
	if err == nil && at == 0 && furthest != "" { // the place has grown meanwhile, or the first node sees an old copy of it
		l, _, err = c.findLoaders(ctx, from, at, identities, furthest)
	}
	return l, err
}

// findLoaders takes the outline from a node, or from any. It also returns the one that sees the latest time, if that is later.
func (c *Client) findLoaders(ctx context.Context, from string, at int64, identities []string, first string) (_ *Loaders, furthest string, _ error) {
	l, live, err := c.newLoaders(ctx, "", rand.Uint64(), from, identities)
	if err != nil {
		return nil, "", err
	}
	l.at = at
	var d *restore.Description
	if first == "" {
		d, err = onSomeNode(ctx, l, restore.RestoreClient.Describe, keys.Span{})
	} else {
		d, err = onNode(ctx, l, first, restore.RestoreClient.Describe, keys.Span{})
	}
	if err != nil {
		return nil, "", err
	}
	l.Manifest, l.at, l.backup, l.Authorities = d.Manifest, d.Manifest.Timestamp, d.Manifest.ID(), d.Authorities
	l.Reached, l.Fork, l.Lead, l.Inexact = d.Reached, d.Fork, time.Duration(d.Lead), d.Inexact
	l.base, l.Doubts = d.Base, d.Doubts
	var g errgroup.Group
	views := make([]*restore.Description, len(live))
	for i, addr := range live {
		g.Go(func() (err error) {
			views[i], err = onNode(ctx, l, addr, restore.RestoreClient.Describe, keys.Span{})
			if MayPass(err) {
				return nil
			}
			return err
		})
	}
	err = g.Wait()
	for i, view := range views {
		l.Fork = cmp.Or(l.Fork, int64(backup.Fork(view.GetFork()).Before(l.at)))
		if view.GetReached() > l.Reached {
			l.Reached, furthest = view.Reached, live[i]
		}
	}
	return l, furthest, err
}

// Parallel is how much work keeps all the nodes busy.
func (l *Loaders) Parallel() int { return loadsAtOnce * len(l.Addresses) }

func (l *Loaders) ping(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, anyWithin)
	defer cancel()
	_, err := call(l.client, addr, func(conn *grpc.ClientConn) (*restore.Response, error) {
		return restore.NewRestoreClient(conn).Ping(ctx, &restore.Request{Cluster: l.Cluster, Run: l.run})
	})
	return err
}

// MayPass reports whether another try could help with an error from this package.
func MayPass(err error) bool {
	code := Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.ResourceExhausted
}

// Verify has some node check a span's files.
func (l *Loaders) Verify(ctx context.Context, span keys.Span) (*backup.Count, error) {
	return onSomeNode(ctx, l, restore.RestoreClient.Verify, span)
}

// Load has some node load a span.
func (l *Loaders) Load(ctx context.Context, span keys.Span) error {
	switch resp, err := onSomeNode(ctx, l, restore.RestoreClient.Load, span); {
	case err != nil:
		return err
	case l.whole && resp.Difference == nil:
		return errors.New("a node of release 0.4 cannot compare the standby with a full backup: upgrade the standby's nodes")
	case resp.GetDifference() != "":
		return restore.Difference(resp.GetDifference())
	}
	return nil
}

type loaderMethod[T any] = func(restore.RestoreClient, context.Context, *restore.Request, ...grpc.CallOption) (T, error)

func onSomeNode[T any](ctx context.Context, l *Loaders, method loaderMethod[T], span keys.Span) (result T, _ error) {
	why := "no node is free"
	err := persist(ctx, func(ctx context.Context) (err error) {
		addr := l.turns.take(ctx, RestorePatience)
		if addr == "" {
			if _, err := l.client.Status(ctx); err != nil {
				return cmp.Or(ctx.Err(), fmt.Errorf("no node answers: %v", err))
			}
			return &Error{"the cluster", codes.Unavailable, why}
		}
		defer l.turns.giveBack(addr)
		result, err = onNode(ctx, l, addr, method, span)
		if MayPass(err) {
			why = "no node is free, and one has failed: " + err.Error()
			l.turns.bench(addr, restorePause)
		} else if Code(err) == codes.FailedPrecondition {
			result, err = onOtherNodes(ctx, l, addr, err, method, span)
		}
		return err
	})
	return result, err
}

// onOtherNodes follows a failure of the files, since a node may have lost its mount, or see an old copy. It returns that failure if the others fail too.
func onOtherNodes[T any](ctx context.Context, l *Loaders, first string, failure error, method loaderMethod[T], span keys.Span) (none T, _ error) {
	others := slices.DeleteFunc(l.turns.unbenched(l.Addresses), func(addr string) bool { return addr == first })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	blind := []string{first}
	for _, addr := range others[:min(len(others), nodesPerPart-1)] {
		switch result, err := onNode(ctx, l, addr, method, span); {
		case err == nil:
			for _, addr := range blind {
				l.turns.bench(addr, blindFor)
			}
			return result, nil
		case MayPass(err):
			l.turns.bench(addr, restorePause)
		default:
			blind = append(blind, addr)
		}
	}
	return none, failure
}

// onNode waits for as long as the node answers pings.
func onNode[T any](ctx context.Context, l *Loaders, addr string, method loaderMethod[T], span keys.Span) (T, error) {
	working, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for sleep.For(working, pingEvery) {
			if err := l.ping(working, addr); MayPass(err) {
				stop(err)
			}
		}
	}()
	req := &restore.Request{
		Cluster: l.Cluster, From: l.from, Identities: l.identities, At: l.at, Backup: l.backup, Run: l.run, Start: span.Start, End: span.End,
		Since: l.since, Whole: l.whole, Survey: l.survey, Version: version.Newest,
	}
	result, err := call(l.client, addr, func(conn *grpc.ClientConn) (T, error) { return method(restore.NewRestoreClient(conn), working, req) })
	if err != nil && working.Err() != nil {
		err = context.Cause(working)
	}
	return result, err
}

// persist repeats fn through failures that may pass, for RestorePatience from the first.
func persist(ctx context.Context, fn func(context.Context) error) error {
	err := fn(ctx)
	for first := time.Now(); MayPass(err) && time.Since(first) < RestorePatience && sleep.For(ctx, restorePause); {
		err = fn(ctx)
	}
	return err
}

// Prepare gives the cluster the backup's settings, and waits while its empty ranges spread, which is cheaper than moving full ones.
func (l *Loaders) Prepare(ctx context.Context) error {
	if err := persist(ctx, l.importSystem); err != nil {
		return fmt.Errorf("restoring the settings: %w", err)
	}
	best, improved := -1, time.Now()
	for time.Since(improved) < spreadPatience {
		status, err := l.client.Status(ctx)
		excess := excessReplicas(status)
		if err != nil || excess == 0 {
			break
		}
		if best < 0 || excess < best {
			best, improved = excess, time.Now()
		}
		sleep.For(ctx, restorePause)
	}
	return ctx.Err()
}

func (l *Loaders) importSystem(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, RestorePatience)
	defer cancel()
	if len(l.Manifest.System) > 0 || l.Follows {
		_, err = System(ctx, l.client, seampb.SystemClient.Import, &seampb.ImportRequest{Nonce: l.backup, Records: l.Manifest.System, Follows: l.Follows})
	}
	return err
}

// excessReplicas counts those by which live nodes are over a quarter above the mean.
func excessReplicas(status *seampb.StatusResponse) (excess int) {
	var counts []int
	total := 0
	for _, n := range status.GetNodes() {
		if n.State == seampb.NodeStatus_LIVE {
			counts, total = append(counts, int(n.Replicas)), total+int(n.Replicas)
		}
	}
	for _, n := range counts {
		excess += max(n-total*5/4/len(counts)-1, 0)
	}
	return excess
}
