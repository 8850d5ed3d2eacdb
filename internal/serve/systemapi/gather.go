package systemapi

// An entry waits on its node for seconds, and longer on its keepers if that node is lost. So a read of the trail first calls them in.

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// gatherWithin is how long a read of the trail waits for the other nodes.
const gatherWithin = 5 * time.Second

// Yield writes the node's own entries, and gives the copies that it keeps.
func (s *Service) Yield(ctx context.Context, req *YieldRequest) (*YieldResponse, error) {
	if err := s.requireCluster(req.Cluster); err != nil {
		return nil, err
	}
	copies := s.copies() // before the flush, since they may become the node's own at any moment
	return copies, s.Flush(ctx)
}

func (s *Service) requireCluster(id string) error {
	if id == "" || s.cfg.ClusterID() != id {
		return status.Errorf(codes.Unavailable, "the node is not running in cluster %s", id)
	}
	return nil
}

func (s *Service) copies() *YieldResponse {
	u, resp := &s.unwritten, &YieldResponse{Process: s.process}
	u.mu.Lock()
	defer u.mu.Unlock()
	for process, k := range u.kept {
		resp.Copies = append(resp.Copies, &KeepRequest{Process: process, Records: k.records})
	}
	return resp
}

// gather has the other nodes write their entries, and takes over the copies of any process that does not. It returns the silent nodes.
func (s *Service) gather(ctx context.Context) (silent []string) {
	ctx, cancel := context.WithTimeout(ctx, gatherWithin)
	defer cancel()
	addrs, _ := s.chooseKeepers()
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	answers := make([]*YieldResponse, len(addrs))
	var wg sync.WaitGroup
	for i, addr := range addrs {
		wg.Go(func() {
			if conn, err := s.cfg.Connect(addr); err == nil {
				answers[i], _ = NewKeeperClient(conn).Yield(ctx, &YieldRequest{Cluster: s.cfg.ClusterID()})
			}
		})
	}
	wg.Wait()
	answered, copies := map[uint64]bool{s.process: true}, s.copies().Copies
	for i, a := range answers {
		if a == nil {
			silent = append(silent, addrs[i])
		} else {
			answered[a.Process], copies = true, append(copies, a.CloneVT().Copies...)
		}
	}
	u := &s.unwritten
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, c := range copies {
		if !answered[c.Process] {
			u.take(c.Records)
		}
	}
	return silent
}
