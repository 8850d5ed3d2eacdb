package admin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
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
)

// Loaders is restore.Files on a cluster's nodes. Work that one of them fails to finish goes to another.
type Loaders struct {
	Manifest *backup.Manifest
	// These are as in restore.Description.
	Reached, Fork int64
	Lead          time.Duration
	Inexact       bool
	// These are the new cluster's.
	Cluster     string
	Addresses   []string
	Authorities [][]byte

	client *Client
	// lifetime bounds the wait for a node that has failed.
	lifetime    context.Context
	from        string
	identities  []string
	at, base    int64
	backup, run uint64
	// These are set for a standby's round.
	since int64
	whole bool
	// idle has a node's address once for each more piece of work that it can take.
	idle chan string
}

// newLoaders also returns the nodes that are live.
func (c *Client) newLoaders(ctx context.Context, from string, identities []string) (_ *Loaders, live []string, _ error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	l := &Loaders{Cluster: status.Cluster, client: c, lifetime: ctx, from: from, identities: identities, run: rand.Uint64(), idle: make(chan string, loadsAtOnce*len(status.Nodes))}
	for _, n := range status.Nodes {
		if n.Addr == "" || n.State == seampb.NodeStatus_GONE {
			continue
		}
		if l.Addresses = append(l.Addresses, n.Addr); n.State == seampb.NodeStatus_LIVE {
			live = append(live, n.Addr)
		}
	}
	for i := range l.Parallel() {
		l.idle <- l.Addresses[i%len(l.Addresses)]
	}
	return l, live, nil
}

// FindLoaders outlines what a place holds for a time, or for its latest if that is 0. Every node that answers must see the same.
func (c *Client) FindLoaders(ctx context.Context, from string, at int64, identities ...string) (*Loaders, error) {
	l, live, err := c.newLoaders(ctx, from, identities)
	if err != nil {
		return nil, err
	}
	l.at = at
	d, err := onSomeNode(ctx, l, restore.RestoreClient.Describe, keys.Span{})
	if err != nil {
		return nil, err
	}
	l.Manifest, l.at, l.backup, l.Authorities = d.Manifest, d.Manifest.Timestamp, d.Manifest.ID(), d.Authorities
	l.Reached, l.Fork, l.Lead, l.Inexact = d.Reached, d.Fork, time.Duration(d.Lead), d.Inexact
	l.base = d.Base
	var g errgroup.Group
	for _, addr := range live {
		g.Go(func() error {
			if _, err := onNode(ctx, l, addr, restore.RestoreClient.Describe, keys.Span{}); !MayPass(err) {
				return err
			}
			return nil
		})
	}
	return l, g.Wait()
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
	_, err := onSomeNode(ctx, l, restore.RestoreClient.Load, span)
	return err
}

type loaderMethod[T any] = func(restore.RestoreClient, context.Context, *restore.Request, ...grpc.CallOption) (T, error)

func onSomeNode[T any](ctx context.Context, l *Loaders, method loaderMethod[T], span keys.Span) (result T, _ error) {
	why := "no node is free"
	err := persist(ctx, func(ctx context.Context) (err error) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(RestorePatience):
			if _, err := l.client.Status(ctx); err != nil {
				return fmt.Errorf("no node answers: %v", err)
			}
			return &Error{"the cluster", codes.Unavailable, why}
		case addr := <-l.idle:
			if result, err = onNode(ctx, l, addr, method, span); err != nil {
				why = "no node is free, and one has failed: " + err.Error()
			}
			go l.release(addr, MayPass(err))
			return err
		}
	})
	return result, err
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
		Cluster: l.Cluster, From: l.from, Identities: l.identities, At: l.at, Backup: l.backup, Run: l.run, Start: span.Start, End: span.End, Since: l.since, Whole: l.whole,
	}
	result, err := call(l.client, addr, func(conn *grpc.ClientConn) (T, error) { return method(restore.NewRestoreClient(conn), working, req) })
	if err != nil && working.Err() != nil {
		err = context.Cause(working)
	}
	return result, err
}

// release gives a node that has failed no more work until it answers.
func (l *Loaders) release(addr string, failed bool) {
	for failed && sleep.For(l.lifetime, restorePause) {
		failed = MayPass(l.ping(l.lifetime, addr))
	}
	l.idle <- addr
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
	if len(l.Manifest.System) > 0 {
		_, err = System(ctx, l.client, seampb.SystemClient.Import, &seampb.ImportRequest{Nonce: l.backup, Records: l.Manifest.System})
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
