package node

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/membership/inquiry"
)

// A store that cannot open waits at the same gate as any other (spare.go). Its word on which keys it
// holds is worthless, so every range is asked. Meanwhile the node runs no store, and a salvage reads the remains.

// errHeld puts that wait off until the node has started.
var errHeld = errors.New("it is kept until its ranges can do without it")

// broken is a store that waits so.
type broken struct {
	n     *Node
	saved *membership.Saved
	cause error
	boot  uint64

	// mu is held shared while the remains are in use. They are opened when a salvage first asks.
	mu       sync.RWMutex
	released bool
	opening  sync.Mutex
	remains  *store.Remains
}

const aloneWarning = `the store serves nobody, and there are no other nodes to rebuild it from: put its files back and restart the node, restore a backup, or run "seam salvage"`

// alone reports whether the node knows of no other.
func (n *Node) alone(saved *membership.Saved) bool {
	peers := saved.Peers()
	if len(peers) == 0 { // the list of peers is damaged too
		peers = n.company()
	}
	return !slices.ContainsFunc(peers, func(addr string) bool { return addr != n.addr })
}

// awaitSpared returns nil once a store that will not run again may be set aside. The only node's never may.
// It returns errReadable if the disk recovers first, and no salvage has ended the store.
func (n *Node) awaitSpared(saved *membership.Saved, cause error, readable func() bool) error {
	var irreplaceable error
	if n.alone(saved) {
		irreplaceable = fmt.Errorf("%w; %w", cause, errNoPeers)
	}
	if _, unbound := errors.AsType[*store.UnboundError](cause); membership.Fences(cause) && !unbound {
		return irreplaceable // it was held while it ran, or has no part in this cluster's history
	}
	b, cluster := &broken{n: n, saved: saved, cause: cause, boot: rand.Uint64()}, saved.Identity().GetCluster()
	if cluster == "" {
		cluster = b.ownCluster()
	}
	if cluster == "" && len(saved.Peers()) < 2 { // nothing shows that it ever joined one
		return irreplaceable
	} else if !n.supervised {
		return fmt.Errorf("%w; %w", cause, errHeld)
	}
	n.broken.Store(b)
	defer n.broken.Store(nil)
	err := errReadable
	if irreplaceable != nil {
		n.cfg.Logger.Error(aloneWarning, "cause", cause)
		for sleep.For(n.ctx, spareEvery) && !readable() {
		}
	} else if err = n.askUntilSpared(saved, cluster, cause, readable); errors.Is(err, membership.ErrCopy) {
		b.release(true)
		return err
	}
	if !b.release(false) {
		<-n.ctx.Done()
		b.release(true)
	}
	return cmp.Or(n.ctx.Err(), err)
}

// askUntilSpared returns once every range can do without the folder's store, or the node closes.
// They always can if the folder is a copy and its original runs, and the node must then not join them.
func (n *Node) askUntilSpared(saved *membership.Saved, cluster string, cause error, readable func() bool) error {
	peers := slices.DeleteFunc(slices.Concat(saved.Peers(), n.company()), func(addr string) bool { return addr == n.addr })
	pending := []keys.Span{{}}
	for warned := map[string]bool{}; len(pending) > 0 && n.ctx.Err() == nil; {
		var why error
		if pending, why = n.unspared(peers, cluster, saved.Store(), pending); readable() {
			return errReadable
		} else if why == nil || !sleep.For(n.ctx, spareEvery) {
			break
		} else if !warned[why.Error()] {
			n.cfg.Logger.Error(heldWarning, "cause", cause, "why", why)
			warned[why.Error()] = true
		}
		peers = append(peers[1:], peers[0]) // the first may know of no range
	}
	nodes := n.operator(peers...).Within(cluster)
	defer nodes.Close()
	if id := saved.Store(); id != 0 {
		if addr := nodes.Locate(n.ctx, id, saved.Addresses()[id]); addr != "" {
			return fmt.Errorf("%w of the folder of store %d, which is running at %s, and it cannot open: %v", membership.ErrCopy, id, addr, cause)
		}
	}
	return nil
}

// unspared returns the parts of some spans that may need a store. It takes no more writes, so a range that has once done without it always can.
func (n *Node) unspared(peers []string, cluster string, store uint64, spans []keys.Span) (pending []keys.Span, why error) {
	ranges := n.operator(peers...).Within(cluster)
	defer ranges.Close()
	tiling, err := ranges.Confirm(n.ctx, spans...)
	if err != nil {
		return spans, err
	}
	var spared []keys.Span
	for _, piece := range tiling.Pieces(spans...) {
		if err := inquiry.MayGiveUp(store, []keys.Span{piece}, tiling, func(uint64) bool { return false }); err != nil {
			pending, why = append(pending, piece), cmp.Or(why, err)
		} else {
			spared = append(spared, piece)
		}
	}
	if err := ranges.Readable(n.ctx, store, spared, tiling, &n.readings); err != nil {
		return spans, cmp.Or(why, err)
	}
	return pending, why
}

// release closes the remains. Those that a salvage has ended stay until the node closes.
func (b *broken) release(closing bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.released = closing || !store.RemainsEnded(b.n.cfg.FS, b.n.path(storeFolder)); b.released && b.remains != nil {
		_ = b.remains.Close() // they were only read
	}
	return b.released
}

func (b *broken) open() (*store.Remains, error) {
	cfg := store.Config{FS: b.n.cfg.FS, Dir: b.n.path(storeFolder), Settings: b.n.cfg.Settings, Affiliation: b.saved.Affiliation()}
	var founder uint64
	if id := b.saved.Identity(); id.GetNeverLegacy() {
		founder = id.Founder
	}
	return store.OpenRemains(cfg, b.saved.Store(), founder, b.cause)
}

// ownCluster returns the one that the store names, if that can be read.
func (b *broken) ownCluster() string {
	remains, err := b.open()
	if err != nil {
		return ""
	}
	defer remains.Close()
	return remains.Cluster
}

// use calls fn with the remains.
func (b *broken) use(fn func(*store.Remains) error) (err error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.released {
		return errNoStore
	}
	b.opening.Lock()
	if b.remains == nil {
		b.remains, err = b.open()
	}
	if b.opening.Unlock(); err != nil {
		return fmt.Errorf("its store cannot open (%v), or be read: %w", b.cause, err)
	}
	return fn(b.remains)
}

func (b *broken) describe() (d *salvage.Description, _ error) {
	err := b.use(func(r *store.Remains) error {
		d = &salvage.Description{Cluster: r.Cluster, Boot: b.boot, Survivor: r.Survivor(), Members: b.saved.Addresses(), Barred: true}
		if d.Cluster == "" || d.Survivor.Store == 0 {
			return status.Errorf(codes.FailedPrecondition, "its store cannot open, and nothing shows whose it is: %v", b.cause)
		}
		b.testify(d.Survivor)
		return nil
	})
	return d, err
}

// testify adds what the node knows of old copies, without which a history that has a hole would pass for one that is merely behind.
func (b *broken) testify(v *salvage.Survivor) {
	evidence, kept := b.saved.Evidence()
	if !kept { // its ranges may have taken the disk for sound after any reboot
		for _, left := range v.Past {
			evidence.Alone = append(evidence.Alone, &wire.Reach{Store: v.Store, Incarnation: left.Incarnation, Syncs: left.Syncs})
		}
	}
	addEvidence(v, evidence)
	if stopped := b.n.instance.Load(); stopped != nil { // it may have heard more than it saved
		addEvidence(v, stopped.members().Evidence())
	}
}
