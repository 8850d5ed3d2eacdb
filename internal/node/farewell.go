package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/membership/farewell"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/storage/synccounter"
)

// This file carries the requests of package farewell, and gives it a clock (R46).

const (
	// keeperTime is how long a keeper has to answer, which takes it two syncs.
	keeperTime = 2 * time.Second
	// silentKeeperTime is for one that is silent beside others that are live. It may just have returned,
	// but a node may be given only two seconds to stop in.
	silentKeeperTime = 500 * time.Millisecond
	// askAgain is the pause between a start's rounds of requests.
	askAgain = 200 * time.Millisecond
	// movedPatience is how long a node that has a new address waits for its keepers, which may have new ones too.
	movedPatience = 10 * time.Second
)

var errAwaitsKeepers = errors.New("the node stopped cleanly, and waits for the peers that can vouch for that")

// tokens is the service of a node as a keeper.
type tokens struct {
	farewell.UnimplementedTokensServer
	n *Node
}

func (t tokens) Draw(_ context.Context, req *farewell.DrawRequest) (*farewell.Token, error) {
	return asKeeper(t.n, func(k *farewell.Keeper) (*farewell.Token, error) { return k.Draw(req, rand.Uint64()) })
}

func (t tokens) Take(_ context.Context, req *farewell.TakeRequest) (*farewell.TakeResponse, error) {
	return asKeeper(t.n, func(k *farewell.Keeper) (*farewell.TakeResponse, error) { return k.Take(req) })
}

func asKeeper[T any](n *Node, call func(*farewell.Keeper) (*T, error)) (*T, error) {
	in := n.instance.Load()
	if in == nil {
		return nil, errStoreStopped
	}
	answer, err := call(in.keeper)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return answer, nil
}

// askEach calls some nodes at once, and returns their answers, with nil for each that gave none. call is given the node's index.
func askEach[T any](ctx context.Context, peers *admin.Client, addrs []string, call func(context.Context, int, farewell.TokensClient) (*T, error)) []*T {
	ctx, cancel := context.WithTimeout(ctx, keeperTime)
	defer cancel()
	answers := make([]*T, len(addrs))
	var wg sync.WaitGroup
	for i, addr := range addrs {
		if conn, err := peers.Conn(addr); err == nil {
			wg.Go(func() { answers[i], _ = call(ctx, i, farewell.NewTokensClient(conn)) })
		}
	}
	wg.Wait()
	return answers
}

// leaveFarewell follows the clean close of a store that was well. fellows were the voters of its ranges.
func (in *instance) leaveFarewell(ctx context.Context, fellows []uint64) {
	n, view := in.n, in.members().View()
	peers := admin.New(nil, n.clientTLS())
	defer peers.Close()
	req := &farewell.DrawRequest{Store: in.id, Incarnation: in.store.Incarnation()}
	var drawn []*farewell.Token
	candidates := farewell.Candidates(view.Cluster, in.id)
	live := func(store uint64) bool { return isLive(view.Cluster, store) }
	for some := range slices.Chunk(candidates[:min(len(candidates), 2*farewell.Keepers)], farewell.Keepers) {
		if farewell.Enough(drawn, view.Cluster, in.id) {
			break
		}
		var addrs []string
		for _, id := range some {
			member, _ := view.Member(id)
			addrs = append(addrs, member.Facts.GetAddr())
		}
		draw := func(ctx context.Context, i int, c farewell.TokensClient) (*farewell.Token, error) {
			if live(some[i]) || !slices.ContainsFunc(candidates, live) {
				return c.Draw(ctx, req)
			}
			ctx, cancel := context.WithTimeout(ctx, silentKeeperTime)
			defer cancel()
			return c.Draw(ctx, req)
		}
		for i, token := range askEach(ctx, peers, addrs, draw) {
			if token.GetKeeper() == some[i] {
				token.Addr, drawn = addrs[i], append(drawn, token)
			}
		}
	}
	f := &farewell.Farewell{
		Store: in.id, Incarnation: req.Incarnation, Syncs: in.store.Syncs(), Tokens: farewell.Choose(drawn, view.Cluster, in.id, fellows),
		Addr: n.addr, DeadAfter: int64(in.store.Settings().NodeDeadAfter),
	}
	if len(f.Tokens) == 0 {
		return
	}
	var counter farewell.Counter
	if in.syncCounter != nil {
		counter = in.syncCounter
	}
	if err := farewell.Leave(n.cfg.FS, n.cfg.Dir, f, counter); err != nil {
		n.cfg.Logger.Warn("cannot save the proof of a clean stop, so the next start will count as a reboot", "err", err)
	} else {
		n.cfg.Logger.Info("peers will vouch for this stop, even after a reboot", "keepers", addrsOf(f.Tokens))
	}
}

// prepareFarewell has the store leave one as it closes. A full disk would lose it the sync counter, and take no farewell.
func (in *instance) prepareFarewell(ctx context.Context) {
	if in.store.Ended() || in.members().Barred() || in.store.Space() >= storeenv.Exhausted {
		return
	}
	var fellows []uint64
	for _, p := range in.store.Fellows() {
		fellows = append(fellows, p.Store)
	}
	if in.keeper.Leaving() == nil {
		in.beforeRelease.Store(new(func() { in.leaveFarewell(ctx, fellows) }))
	}
}

func addrsOf(tokens []*farewell.Token) (addrs []string) {
	for _, t := range tokens {
		addrs = append(addrs, t.Addr)
	}
	return addrs
}

// A claimant takes the tokens of the folder's farewell, before the store first opens.
type claimant struct {
	n *Node
	// claim is nil if there is no farewell, and once the store has opened.
	claim *farewell.Claim
	// until is when it gives up. A new incarnation would stop the ranges that have a dead voter, and the others
	// do without the store meanwhile. So it waits for as long as they would wait for the store.
	until      time.Time
	handedOver bool
}

func newClaimant(n *Node) *claimant {
	f := farewell.Load(n.cfg.FS, n.cfg.Dir)
	if f == nil {
		return &claimant{n: n}
	}
	patience := time.Duration(f.DeadAfter)
	if saved, err := membership.Load(n.cfg.FS, n.cfg.Dir); err != nil || saved.Copied(n.company()) {
		patience = 0 // it cannot use the tokens, and asks once only so that no later start can
	} else if f.Addr != n.addr {
		patience = min(patience, movedPatience)
	}
	claim := farewell.NewClaim(f, rand.Uint64())
	n.lookAtSyncCounter(f.Store, func(counter *synccounter.File) { claim.Beside(counter) })
	return &claimant{n: n, claim: claim, until: time.Now().Add(patience)}
}

// ask makes one round of requests, and reports whether the store may open.
func (c *claimant) ask() bool {
	if c.claim == nil || c.claim.Settled() {
		return true
	}
	peers := admin.New(nil, c.n.clientTLS())
	defer peers.Close()
	asked := c.claim.Unanswered()
	take := func(ctx context.Context, _ int, to farewell.TokensClient) (*farewell.TakeResponse, error) {
		return to.Take(ctx, c.claim.TakeRequest)
	}
	for i, answer := range askEach(c.n.ctx, peers, addrsOf(asked), take) {
		if answer != nil {
			c.claim.Hear(asked[i], answer)
		}
	}
	if c.claim.Proof() != nil {
		c.keepProof()
	}
	return c.claim.Settled() || time.Now().After(c.until)
}

// keepProof opens the sync counter ahead of the store, only to hand the proof over. The tokens are spent, and the start may yet fail or be killed.
func (c *claimant) keepProof() {
	ctx, cancel := context.WithCancel(c.n.ctx)
	in := &instance{n: c.n, ctx: ctx}
	if counter, _ := in.openSyncCounter(c.claim.Farewell.Store); counter != nil { // the store will meet any error again
		_ = in.syncCounter.Close()
	}
	cancel()
	in.wg.Wait()
}

// handOver moves the proof, if there is one, to a store's sync counter. Another process may use that next, so the claim keeps none.
func (c *claimant) handOver(id uint64, counter *synccounter.File) {
	if c.claim == nil || c.handedOver || c.claim.Farewell.Store != id {
		return
	}
	c.claim.Beside(counter)
	proof := c.claim.Proof()
	if proof == nil {
		return
	}
	if _, syncs := counter.Load(); syncs <= proof.Syncs { // unless a later run has counted further
		counter.Store(proof.Incarnation, proof.Syncs)
	}
	c.handedOver = true
	_ = farewell.Erase(c.n.cfg.FS, c.n.cfg.Dir) // one that stays is void
}

// proof is for a store that has no sync counter.
func (c *claimant) proof() *wire.Reach {
	if c.handedOver {
		return nil
	}
	return c.claim.ProofAnywhere()
}

// await returns once the store may open, or the node is closing.
func (c *claimant) await() {
	for c.n.claiming.Load() && !c.ask() && sleep.For(c.n.ctx, askAgain) {
	}
	c.n.claiming.Store(false)
}

// opened ends the claim. A proof is for one opening, after which the sync counter takes over.
func (c *claimant) opened(incarnation uint64) {
	if c.claim == nil {
		return
	}
	logger := c.n.cfg.Logger
	if incarnation == c.claim.Farewell.Incarnation {
		logger.Info("peers have vouched for the last stop, so the store goes on as if it had been paused")
	} else {
		logger.Info("the last stop is not vouched for", "unanswered", addrsOf(c.claim.Unanswered()))
	}
	if err := farewell.Erase(c.n.cfg.FS, c.n.cfg.Dir); err != nil {
		logger.Warn("cannot delete the proof of the last stop", "err", err)
	}
	c.claim = nil
}
