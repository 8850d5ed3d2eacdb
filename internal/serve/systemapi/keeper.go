package systemapi

// Until an entry is in the trail, other nodes keep copies of it, so that it outlasts as many lost disks as the data does.
// A node sends all that it holds each time. A copy that its sender has not replaced for a while goes to the trail, where a repeat changes nothing.

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
)

const (
	// shareWithin is how long a request waits for copies. One more node is asked after each askNextAfter.
	shareWithin, askNextAfter = 2 * time.Second, 100 * time.Millisecond
	// orphanedAfter outlasts the wait for an entry's own node to write it.
	orphanedAfter = 2 * flushEvery
)

var errNotShared = errors.New("too few other nodes answer to keep the entry for the audit trail")

// A kept is a copy of another node's entries.
type kept struct {
	version uint64
	records system.Records
	at      time.Time
}

// Keep takes another node's entries, and succeeds once they are on this one's disk.
func (s *Service) Keep(ctx context.Context, req *KeepRequest) (*KeepResponse, error) {
	if err := s.requireCluster(req.Cluster); err != nil {
		return nil, err
	} else if _, err := entriesIn(req.Records); err != nil {
		return nil, status.Error(codes.InvalidArgument, "the entries are unreadable")
	}
	u, k := &s.unwritten, &kept{req.Version, req.CloneVT().Records, time.Now()}
	u.mu.Lock()
	if old := u.kept[req.Process]; old == nil || old.version <= k.version {
		u.kept[req.Process] = k
	}
	saved := u.saveSoon()
	u.mu.Unlock()
	if err := saved.wait(ctx); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &KeepResponse{}, nil
}

// adoptOrphans makes the node's own the copies whose senders have gone quiet. It waits for room, which only the trail can make.
func (u *unwritten) adoptOrphans() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for process, k := range u.kept {
		if time.Since(k.at) >= orphanedAfter && (len(k.records) == 0 || u.byTrail[SpanDeletes].Bytes() < maxUnwritten) {
			u.take(k.records)
			delete(u.kept, process)
		}
	}
}

// take runs under mu.
func (u *unwritten) take(records system.Records) {
	for _, t := range trims {
		for _, r := range records.Under(t.Prefix) {
			if held := u.byTrail[Trail(t.Prefix)]; held.Get(r.Key) == nil {
				u.byTrail[Trail(t.Prefix)] = append(held, r)
				signal(u.added)
			}
		}
	}
}

// A keeper is another node, as one that sends it entries sees it.
type keeper struct {
	// turn guards version, which is the latest that it has saved.
	turn    *semaphore.Weighted
	version uint64
	// holds is set while it may have entries.
	holds atomic.Bool
}

// copyToKeepers returns once enough other nodes have saved all that this one holds now.
func (s *Service) copyToKeepers(addrs []string, needed int) error {
	ctx, cancel := context.WithTimeout(context.Background(), shareWithin)
	defer cancel()
	version, answers, spare := s.unwritten.version.Load(), make(chan error, len(addrs)), len(addrs)-needed
	askNext := func() {
		if len(addrs) > 0 {
			go func(addr string) { answers <- s.send(ctx, addr, version) }(addrs[0])
			addrs = addrs[1:]
		}
	}
	for range needed {
		askNext()
	}
	for needed > 0 {
		select {
		case err := <-answers:
			if err == nil {
				needed--
				continue
			} else if spare--; spare < 0 {
				return errNotShared
			}
		case <-time.After(askNextAfter):
		case <-ctx.Done():
			return errNotShared
		}
		askNext()
	}
	return nil
}

// chooseKeepers returns the other nodes, the best first, and how many of them make a majority of a range's replicas with this one.
func (s *Service) chooseKeepers() (addrs []string, needed int) {
	st, err := s.cfg.Store()
	if err != nil {
		return nil, 0
	}
	replicas := int(st.Settings().Replicas)
	for _, p := range st.System().Policies {
		replicas = max(replicas, int(p.Replicas))
	}
	nodes := s.cfg.Nodes()
	slices.SortFunc(nodes, func(a, b *seampb.Address) int { return cmp.Compare(a.Addr, b.Addr) })
	self := max(slices.IndexFunc(nodes, func(n *seampb.Address) bool { return n.Addr == s.cfg.Addr }), 0)
	// A node costs more for each one before it, from this one on, that would be lost with it.
	cost, inZone, onHost, live := map[string]int{}, map[string]int{}, map[string]int{}, 0
	for _, n := range slices.Concat(nodes[self:], nodes[:self]) {
		host, _, _ := net.SplitHostPort(n.Addr)
		if n.Addr != s.cfg.Addr {
			if addrs = append(addrs, n.Addr); !n.Live {
				cost[n.Addr] = len(nodes) * len(nodes)
				continue
			}
			live++
		}
		cost[n.Addr] = inZone[n.Zone]*len(nodes) + onHost[host]
		inZone[n.Zone]++
		onHost[host]++
	}
	slices.SortStableFunc(addrs, func(a, b string) int { return cmp.Compare(cost[a], cost[b]) })
	return addrs, min(replicas/2, len(addrs)/2, max(live, 1))
}

// send returns once a node has saved a version, or a later one. Calls that wait for the same node share the next message.
func (s *Service) send(ctx context.Context, addr string, version uint64) error {
	known, _ := s.keepers.LoadOrStore(addr, &keeper{turn: semaphore.NewWeighted(1)})
	k, u := known.(*keeper), &s.unwritten
	if err := k.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer k.turn.Release(1)
	if k.version >= version {
		return nil
	}
	conn, err := s.cfg.Connect(addr)
	if err != nil {
		return err
	}
	req := &KeepRequest{Cluster: s.cfg.ClusterID(), Process: s.process}
	u.mu.Lock()
	req.Version, req.Records = u.version.Load(), u.own()
	u.mu.Unlock()
	k.holds.Store(len(req.Records) > 0)
	if _, err = NewKeeperClient(conn).Keep(ctx, req); err != nil {
		return err
	}
	k.version = req.Version
	return nil
}

// updateKeepers tells them what has since been answered or written. One that misses that writes an entry with an unknown outcome.
func (s *Service) updateKeepers() {
	version := s.unwritten.version.Add(1)
	for addr, k := range s.keepers.Range {
		if k.(*keeper).holds.Load() {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), shareWithin)
				defer cancel()
				_ = s.send(ctx, addr.(string), version)
			}()
		}
	}
}
