package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/membership"
)

// Remove marks a store as leaving, as gone, or as neither, or writes it off.
func (s *Server) Remove(_ context.Context, req *seampb.RemoveRequest) (*seampb.RemoveResponse, error) {
	members, err := s.cluster()
	if err != nil {
		return nil, err
	} else if !s.withStore(func(Store) {}) {
		return nil, errNoStore
	}
	if req.Cluster != "" && req.Cluster != members.ClusterID() {
		return nil, status.Errorf(codes.Unavailable, "the node is in cluster %s, not %s", members.ClusterID(), req.Cluster)
	}
	s.removing.Lock()
	defer s.removing.Unlock()
	m, known := members.View().Member(req.Store)
	if !known {
		return nil, status.Errorf(codes.NotFound, "no node has the ID %d", req.Store)
	}
	mark, refusal := markFor(m, req)
	if refusal != "" {
		return nil, status.Error(codes.FailedPrecondition, refusal)
	}
	if len(req.WrittenOff) > 0 && !s.writeOffs.bearOut(req, members.View(), time.Now()) {
		return nil, status.Error(codes.Aborted, "the answers on which the removal was decided are out of date")
	}
	if req.WriteOff {
		err = members.WriteOff(m.Store, !req.Cancel)
	}
	if err == nil && (!req.WriteOff || req.Cancel) {
		err = members.Mark(m.Store, mark, req.Known...)
	}
	if err != nil {
		return nil, status.Errorf(codes.Internal, "recording the removal: %v", err)
	}
	return &seampb.RemoveResponse{}, nil
}

func markFor(m membership.Member, req *seampb.RemoveRequest) (_ membership.Mark_Kind, refusal string) {
	gone := m.Status == placement.Gone
	switch {
	case req.Cancel && gone:
		return 0, "a store that is gone cannot be brought back"
	case req.Cancel:
		return membership.Mark_NONE, ""
	case req.Force && m.Status == placement.Live:
		return 0, m.Facts.GetAddr() + " is running: remove it without --force, or stop it first"
	case req.Force && !req.WriteOff && m.CalledOff:
		return 0, "the removal was called off"
	case req.Force:
		return membership.Mark_GONE, ""
	case req.Retire && !m.Leaving && !gone:
		return 0, "the removal was called off"
	case req.Retire:
		return membership.Mark_RETIRED, ""
	}
	return membership.Mark_LEAVING, ""
}

// writeOffLasts is time enough for a command to record its write-off for good.
const writeOffLasts = time.Minute

// writeOffs are the stores that operators have lately asked about declaring gone.
type writeOffs struct {
	mu    sync.Mutex
	until map[uint64]time.Time
}

// note adds a store, unless it is 0, and returns them all.
func (w *writeOffs) note(store uint64, now time.Time) []uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.until, func(_ uint64, until time.Time) bool { return now.After(until) })
	if store != 0 {
		if w.until == nil {
			w.until = map[uint64]time.Time{}
		}
		w.until[store] = now.Add(writeOffLasts)
	}
	return slices.Collect(maps.Keys(w.until))
}

// all is note, with the stores that are gone already, or written off for good.
func (w *writeOffs) all(store uint64, view *membership.View, now time.Time) []uint64 {
	stores := w.note(store, now)
	for _, m := range view.Members {
		if m.Status == placement.Gone || m.WrittenOff {
			stores = append(stores, m.Store)
		}
	}
	return stores
}

// bearOut reports whether a forced removal still rests on all that this node knows. Its command may have been
// suspended for any time. Any later one must hear of it, so the nodes that it told must have half their time left.
func (w *writeOffs) bearOut(req *seampb.RemoveRequest, view *membership.View, now time.Time) bool {
	if slices.ContainsFunc(w.all(0, view, now), func(store uint64) bool { return !slices.Contains(req.WrittenOff, store) }) {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.until[req.Store].Sub(now) > writeOffLasts/2
}
