package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
)

// These faults leave every range a majority, and do not end until the cluster has served
// under them.

// progressLimit is how long one request may take meanwhile.
const progressLimit = 20 * time.Second

func (s strike) lastingCut() error {
	a, b := s.nodes[0], s.nodes[1]
	if s.IntN(2) == 0 {
		return s.endure(link{cut: true}, linkOf(a, b), nil, "cut the link of %v and %v", a, b)
	}
	oneWay := func(from, to int) bool { return from == a.Index && to == b.Index }
	return s.endure(link{cut: true}, oneWay, nil, "cut what %v sends to %v", a, b)
}

func (s strike) lastingDelay() error {
	a, b, delay := s.nodes[0], s.nodes[1], 200*time.Millisecond<<s.IntN(5)
	return s.endure(link{delay: delay}, linkOf(a, b), nil, "delay the link of %v and %v by up to %v", a, b, delay)
}

func (s strike) lastingFirewall() error {
	n := s.nodes[0]
	return s.endure(link{cut: true, passesUDP: true}, across(s.nodes[:1]), n, "let only gossip reach %v", n)
}

func linkOf(a, b *local.Node) func(from, to int) bool {
	return func(from, to int) bool { return from == a.Index && to == b.Index || from == b.Index && to == a.Index }
}

// endure impairs some links, and demands progress before it heals them. Away is the
// node that this leaves no use to the others, if there is one.
func (s strike) endure(l link, hit func(from, to int) bool, away *local.Node, format string, args ...any) error {
	if err := s.awaitWhole(); err != nil {
		return err
	}
	s.note(format+", until there is progress", args...)
	s.setLinks(l, hit)
	defer s.note("heal the network")
	defer s.network.set(nil)
	if err := s.wait(); err != nil {
		return err
	}
	vias := []api{s.goClients[0]}
	for _, n := range s.nodes {
		if n != away {
			vias = append(vias, s.etcd[n.Index])
		}
	}
	began := s.now()
	inParallel(len(vias)*lanes, len(vias)*lanes, func(i int) error {
		s.demandService(vias[i/lanes], i%lanes, 700+i)
		return nil
	})
	s.measure("%d writes and current reads were answered in %v", 4*len(vias)*lanes, rounded(s.now()-began))
	return errors.Join(s.demandSplits(), s.demandReplacement(away))
}

// demandService writes and reads in the ranges of a lane's accounts, and of its journal.
func (s strike) demandService(via api, lane, caller int) {
	for _, family := range []string{"account", "journal"} {
		op := checker.Op{Client: caller, Key: fmt.Sprint(s.laneKey(lane, family, 10), "/", caller), Required: true}
		put, get := op, op
		put.Kind, put.Value, get.Kind = checker.Put, s.newLabel(20), checker.Get
		s.do(s.ctx, via, progressLimit, put)
		s.do(s.ctx, via, progressLimit, get)
	}
}

func (s strike) demandSplits() error {
	return inParallel(lanes, lanes, func(lane int) error {
		key := s.laneKey(lane, "counter", 5)
		err := await(s.ctx, progressLimit, func(ctx context.Context) error { return s.goClients[0].Split(ctx, []byte(key)) })
		if err != nil {
			return fmt.Errorf("no split at %s while the fault lasts: %w", key, err)
		}
		return nil
	})
}

// demandReplacement requires that every range does without a node, if there are enough others.
func (s strike) demandReplacement(away *local.Node) error {
	if away == nil || len(s.nodes) <= 3 {
		return nil
	}
	var key []byte
	return await(s.ctx, settleLimit, func(ctx context.Context) error {
		for {
			rg, err := s.goClients[0].Describe(ctx, key)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(rg.Replicas, func(r client.Replica) bool { return r.Addr == away.Addr }) {
				return fmt.Errorf("range %d still counts on %v", rg.ID, away)
			}
			if key = rg.End; len(key) == 0 {
				return nil
			}
		}
	})
}
