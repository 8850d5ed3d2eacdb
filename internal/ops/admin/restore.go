package admin

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	// loadsAtOnce is how many chunks one node works on.
	loadsAtOnce = 8
	// A node has loadWithin for one piece of work, and the cluster has RestorePatience.
	loadWithin      = 30 * time.Second
	RestorePatience = 2 * time.Minute
	// spreadPatience is how long ranges may fail to get more even before they are loaded where they are.
	spreadPatience = 4 * time.Second
	restorePause   = 200 * time.Millisecond
)

// Loaders is restore.Files on a cluster's nodes. Work that one of them fails to finish goes to another.
type Loaders struct {
	Manifest *backup.Manifest
	// These are the new cluster's.
	Cluster     string
	Addresses   []string
	Authorities [][]byte

	client *Client
	// lifetime bounds the wait for a node that has failed.
	lifetime context.Context
	from     string
	backup   uint64
	// idle has a node's address once for each more piece of work that it can take.
	idle chan string
}

// FindLoaders reads a backup's manifest, and requires that every node which answers sees the same one.
func (c *Client) FindLoaders(ctx context.Context, from string) (*Loaders, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	l := &Loaders{Cluster: status.Cluster, client: c, lifetime: ctx, from: from, idle: make(chan string, loadsAtOnce*len(status.Nodes))}
	d, err := callAny(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (*restore.Description, error) {
		return restore.NewRestoreClient(conn).Describe(ctx, l.request(nil, 0))
	})
	if err != nil {
		return nil, err
	}
	l.Manifest, l.backup, l.Authorities = d.Manifest, d.Manifest.ID(), d.Authorities
	var g errgroup.Group
	for _, n := range status.Nodes {
		if n.Addr == "" || n.State == seampb.NodeStatus_GONE {
			continue
		}
		if l.Addresses = append(l.Addresses, n.Addr); n.State == seampb.NodeStatus_LIVE {
			g.Go(func() error {
				if err := l.probe(n.Addr); !MayPass(err) {
					return err
				}
				return nil
			})
		}
	}
	for i := range l.Parallel() {
		l.idle <- l.Addresses[i%len(l.Addresses)]
	}
	return l, g.Wait()
}

// Parallel is how much work keeps all the nodes busy.
func (l *Loaders) Parallel() int { return loadsAtOnce * len(l.Addresses) }

func (l *Loaders) request(s *backup.Span, chunk int) *restore.Request {
	return &restore.Request{Cluster: l.Cluster, From: l.from, Backup: l.backup, Span: s, Chunk: uint32(chunk)}
}

func (l *Loaders) probe(addr string) error {
	ctx, cancel := context.WithTimeout(l.lifetime, anyWithin)
	defer cancel()
	_, err := call(l.client, addr, func(conn *grpc.ClientConn) (*restore.Description, error) {
		return restore.NewRestoreClient(conn).Describe(ctx, l.request(nil, 0))
	})
	return err
}

// MayPass reports whether another try could help with an error from this package.
func MayPass(err error) bool {
	code := Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.ResourceExhausted
}

// Verify has some node check a span's part of its file.
func (l *Loaders) Verify(ctx context.Context, s *backup.Span) error {
	return l.onSomeNode(ctx, restore.RestoreClient.Verify, l.request(s, 0))
}

// Load has some node load a chunk.
func (l *Loaders) Load(ctx context.Context, s *backup.Span, chunk int) error {
	return l.onSomeNode(ctx, restore.RestoreClient.Load, l.request(s, chunk))
}

type loaderMethod = func(restore.RestoreClient, context.Context, *restore.Request, ...grpc.CallOption) (*restore.Response, error)

func (l *Loaders) onSomeNode(ctx context.Context, method loaderMethod, req *restore.Request) error {
	return persist(ctx, func(ctx context.Context) error {
		select {
		case <-ctx.Done():
			return &Error{"the cluster", codes.Unavailable, "no node answers"}
		case addr := <-l.idle:
			ctx, cancel := context.WithTimeout(ctx, loadWithin)
			defer cancel()
			_, err := call(l.client, addr, func(conn *grpc.ClientConn) (*restore.Response, error) {
				return method(restore.NewRestoreClient(conn), ctx, req)
			})
			go l.release(addr, MayPass(err))
			return err
		}
	})
}

// release gives a node that has failed no more work until it answers.
func (l *Loaders) release(addr string, failed bool) {
	for failed && sleep.For(l.lifetime, restorePause) {
		failed = MayPass(l.probe(addr))
	}
	l.idle <- addr
}

// persist repeats fn through failures that may pass.
func persist(ctx context.Context, fn func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, RestorePatience)
	defer cancel()
	for {
		if err := fn(ctx); !MayPass(err) || !sleep.For(ctx, restorePause) {
			return err
		}
	}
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
