package systemapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/system"
)

// SetPolicy returns once the policy is recorded. The ranges then take it up by themselves.
func (s *Service) SetPolicy(ctx context.Context, req *seampb.SetPolicyRequest) (*seampb.Policies, error) {
	if n := req.GetReplicas(); n != 0 && n != placement.Replication && n != placement.MostReplicas {
		return nil, status.Errorf(codes.InvalidArgument, "a range has 3 replicas or 5, not %d", n)
	} else if req.Replicas == nil && req.LeaderZone == nil && req.ExpireAfter == nil {
		return nil, status.Error(codes.InvalidArgument, "a policy needs a number of replicas, a zone for its leaders, or an expiry")
	} else if after := time.Duration(req.GetExpireAfter()); after != 0 && after < time.Second {
		return nil, status.Errorf(codes.InvalidArgument, "keys can expire after a second at the soonest, not after %v", after)
	}
	var detail string
	if req.Replicas != nil {
		detail = fmt.Sprintf(" replicas=%d", *req.Replicas)
	}
	if req.ExpireAfter != nil {
		detail += fmt.Sprintf(" expire-after=%v", time.Duration(*req.ExpireAfter))
	}
	if req.LeaderZone != nil {
		detail += fmt.Sprintf(" leader-zone=%q", *req.LeaderZone)
	}
	span := keys.Span{Start: req.Start, End: req.End}
	changed := system.Fields{Replicas: req.Replicas != nil, LeaderZone: req.LeaderZone != nil, ExpireAfter: req.ExpireAfter != nil}
	toNothing := system.Fields{
		Replicas: changed.Replicas && *req.Replicas == 0, LeaderZone: changed.LeaderZone && *req.LeaderZone == "", ExpireAfter: changed.ExpireAfter && *req.ExpireAfter == 0,
	}
	return s.editPolicies(ctx, change{nonce: req.Nonce, action: "policy set", detail: detail}, span, changed, toNothing, func(ps system.Policies) (system.Policies, error) {
		if err := s.checkReplicas(req.GetReplicas()); err != nil {
			return nil, err
		}
		return ps.Edit(span, func(p *seampb.Policy) {
			if req.Replicas != nil {
				p.Replicas = *req.Replicas
			}
			if req.LeaderZone != nil {
				p.LeaderZone = *req.LeaderZone
			}
			if req.ExpireAfter != nil {
				p.ExpireAfter = *req.ExpireAfter
			}
		}), s.checkZone(req.GetLeaderZone())
	})
}

// ListPolicies returns them in key order.
func (s *Service) ListPolicies(ctx context.Context, _ *seampb.ListPoliciesRequest) (*seampb.Policies, error) {
	return policiesIn(s.ask(ctx, nil, system.PoliciesKey))
}

// DropPolicy returns the policies that are left.
func (s *Service) DropPolicy(ctx context.Context, req *seampb.DropPolicyRequest) (*seampb.Policies, error) {
	span := keys.Span{Start: req.Start, End: req.End}
	return s.editPolicies(ctx, change{nonce: req.Nonce, action: "policy drop"}, span, system.AllFields, system.Fields{}, func(ps system.Policies) (system.Policies, error) {
		left, err := ps.Without(span)
		if errors.Is(err, system.ErrNoPolicy) {
			err = status.Error(codes.NotFound, err.Error())
		}
		return left, err
	})
}

func (s *Service) editPolicies(ctx context.Context, ch change, span keys.Span, changed, toNothing system.Fields,
	edit func(system.Policies) (system.Policies, error)) (*seampb.Policies, error) {
	if max(len(span.Start), len(span.End)) > keys.MaxKeySize {
		return nil, status.Errorf(codes.InvalidArgument, "a policy's bounds have %d bytes at most", keys.MaxKeySize)
	} else if span.Empty() {
		return nil, status.Error(codes.InvalidArgument, "a policy's end must come after its start")
	}
	ch.detail, ch.puts = span.String()+ch.detail, func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		edited, err := edit(c.Policies)
		if err != nil {
			return nil, err
		}
		put, err := c.SetPolicies(edited)
		own, errOwn := c.OwnPolicy(span, changed, toNothing)
		if err := cmp.Or(err, errOwn); err != nil {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		}
		return []*seampb.SystemUpdate_Put{put, own}, nil
	}
	return policiesIn(s.commitUndoable(ctx, ch))
}

// checkReplicas refuses five replicas on fewer nodes. A cluster may have fewer than three, as it does while it is set up.
func (s *Service) checkReplicas(replicas uint32) error {
	st, err := s.cfg.Store()
	if err != nil || replicas <= placement.Replication {
		return err
	}
	if nodes := st.Cluster().Staying(); nodes < int(replicas) {
		return status.Errorf(codes.FailedPrecondition, "%d replicas need as many nodes, and the cluster has %d that are neither dead nor leaving: add %d first",
			replicas, nodes, int(replicas)-nodes)
	}
	return nil
}

func (s *Service) checkZone(zone string) error {
	st, err := s.cfg.Store()
	if err != nil || zone == "" {
		return err
	}
	switch zones := slices.DeleteFunc(st.Cluster().Zones(), func(z string) bool { return z == "" }); {
	case len(zones) == 0:
		return status.Error(codes.FailedPrecondition, "no node has a zone: start the nodes with --zone first")
	case !slices.Contains(zones, zone):
		return status.Errorf(codes.FailedPrecondition, "no node is in the zone %.100q: the zones are %q", zone, zones)
	}
	return nil
}

func policiesIn(c *system.Copy, err error) (*seampb.Policies, error) {
	if err != nil {
		return nil, err
	}
	return &seampb.Policies{Policies: c.Policies.Joined()}, nil
}
