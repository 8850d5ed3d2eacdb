package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/membership/inquiry"
	"github.com/seamkv/seam/internal/node/repair"
	"github.com/seamkv/seam/internal/ops/admin"
)

// No store is set aside while a range may need it (R21). Whether it is damaged, gone or
// ousted, the ranges that hold its keys must first confirm that they have a working majority without it.
//
// Meanwhile a damaged store votes on. One that is gone or ousted speaks to no peer and no client, but stays
// where a salvage reads it. And an ousted one whose successor has stopped takes over again, as it would after a reboot.

const (
	spareEvery  = 500 * time.Millisecond
	haltedEvery = 2 * time.Second
	// sparedFor is how long the ranges' word counts. It outlasts the time between two of a store's looks at itself.
	sparedFor = 2 * time.Second
)

const heldWarning = `the store serves nobody, and stays as it is while its ranges may need it: keep this folder, and name this node in the --endpoints of any "seam salvage"`

// needed says why the ranges that hold some spans may be unable to do without a store, or returns nil.
func (in *instance) needed(ctx context.Context, store uint64, spans []keys.Span) error {
	cluster := in.peersClient()
	defer cluster.Close()
	tiling, err := in.confirmWithout(ctx, cluster, store, spans)
	if err != nil {
		return err
	} else if err := cluster.Readable(ctx, store, spans, tiling, &in.n.readings); err != nil {
		return err
	}
	_, err = in.confirmWithout(ctx, cluster, store, spans) // the reading may have taken long
	return err
}

// confirmWithout fails unless the ranges that hold some spans have a working majority without a store.
func (in *instance) confirmWithout(ctx context.Context, cluster *admin.Client, store uint64, spans []keys.Span) (*inquiry.Tiling, error) {
	tiling, err := cluster.Confirm(ctx, spans...)
	if err != nil {
		return nil, err
	}
	// Of two damaged stores, which say that they drain, the lower goes first, unless its keys need it to stay.
	// A barred one hears no news, and gives its ranges nothing anyway.
	stores, votes := in.cluster(), !in.members().Barred()
	first := slices.DeleteFunc(slices.Clone(stores.IDs()), func(id uint64) bool {
		s, _ := stores.Store(id)
		return !votes || !s.Draining || id >= in.id || cluster.HasLastCopy(ctx, id, spans, tiling)
	})
	goesFirst := func(id uint64) bool { return slices.Contains(first, id) }
	return tiling, inquiry.MayGiveUp(store, spans, tiling, goesFirst)
}

// peersClient returns an operator's client that asks the other nodes of this cluster, since this one may be unable to say.
func (in *instance) peersClient() *admin.Client {
	var live, rest []string
	for _, m := range in.members().View().Members {
		switch addr := m.Facts.GetAddr(); {
		case addr == "", addr == in.n.addr, m.Status == placement.Gone:
		case m.Status == placement.Live:
			live = append(live, addr)
		default:
			rest = append(rest, addr)
		}
	}
	return in.n.operator(slices.Concat(live, in.n.company(), rest)...).Within(in.members().ClusterID())
}

// spansOf returns the keys of the store's replicas that have data, and match.
func (in *instance) spansOf(match func(*seampb.ReplicaInfo) bool) (spans []keys.Span) {
	for _, r := range in.store.Replicas() {
		if len(r.Route.Range.Members) > 0 && match(r) {
			spans = append(spans, r.Route.Range.Span())
		}
	}
	return spans
}

// sharedSpans returns the keys for which a damaged store waits. A halted replica gives its range
// nothing, and a range with no other member has no way to do without the store.
func (in *instance) sharedSpans() []keys.Span {
	return in.spansOf(func(r *seampb.ReplicaInfo) bool { return r.Halted == "" && len(r.Route.Range.Members) > 1 })
}

// giveUpIfHalted has a store replaced like a damaged one once a replica has been halted for as long as a node may
// be silent. Every range must be doing without the store, that one too, so its peers have not met the same.
func (in *instance) giveUpIfHalted() {
	switch {
	case in.store.Damaged() || !in.n.mayRebuildForNonsense() || in.store.Halted() == 0:
		in.haltedSince = time.Time{}
	case in.haltedSince.IsZero():
		in.haltedSince = time.Now()
	case time.Since(in.haltedSince) >= in.store.Settings().NodeDeadAfter && in.needed(in.ctx, in.id, []keys.Span{{}}) == nil:
		in.store.GiveUpHalted()
	}
}

// askToBeSpared renews the ranges' word that they can do without a damaged store, for as long as they give it.
func (in *instance) askToBeSpared() {
	if in.store.Damaged() && in.needed(in.ctx, in.id, in.sharedSpans()) == nil {
		in.sparedAt.Store(new(time.Now()))
	} else {
		in.sparedAt.Store(nil)
	}
}

func (in *instance) spared() bool {
	at := in.sparedAt.Load()
	return at != nil && time.Since(*at) < sparedFor
}

// hold withdraws a store that is gone or ousted, and returns why it is to stop once it may.
func (in *instance) hold(cause error) error {
	in.n.server.Detach()
	in.members().Close()
	verdict := make(chan error, 1)
	in.wg.Go(func() { verdict <- in.awaitRelease(cause) })
	select {
	case err := <-verdict:
		return err
	case err := <-in.store.Failed(): // as when a salvage ends it
		return err
	case <-in.n.ctx.Done():
		return nil
	}
}

func (in *instance) awaitRelease(cause error) error {
	ousted, store := errors.Is(cause, membership.ErrOusted), in.id
	if ousted {
		store = 0
	}
	spans := in.spansOf(func(*seampb.ReplicaInfo) bool { return true })
	for warned := false; in.ctx.Err() == nil; sleep.For(in.ctx, spareEvery) {
		if ousted && in.successorStopped() {
			return repair.ErrTakesOver
		}
		why := in.needed(in.ctx, store, spans)
		if why == nil && (!ousted || !in.successorStopped()) {
			break
		} else if why != nil && !warned {
			in.n.cfg.Logger.Error(heldWarning, "cause", cause, "why", why)
			warned = true
		}
	}
	return cause
}

// successorStopped reports whether a peer has lost the process that ousted this one, and that does not answer here either.
func (in *instance) successorStopped() bool {
	cluster := in.peersClient()
	defer cluster.Close()
	runs, err := cluster.Runs(in.ctx, in.id)
	return err == nil && !runs
}
