package repair

import (
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/membership"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrNoStore answers a call that needs a store, while the node has none.
var ErrNoStore = status.Error(codes.Aborted, "the node's store is not running")

// Broken is a store that cannot open, while it waits for its ranges. A salvage may read its remains.
type Broken struct {
	cfg   store.Config
	saved *membership.Saved
	cause error
	boot  uint64
	// heard returns what the store heard before it stopped, if it ran in this process.
	heard func() membership.Evidence

	// mu is held shared while the remains are in use. They are opened when a salvage first asks.
	mu       sync.RWMutex
	released bool
	opening  sync.Mutex
	remains  *store.Remains
}

// NewBroken is given the folder and settings of the store that cause keeps from opening.
func NewBroken(cfg store.Config, saved *membership.Saved, cause error, heard func() membership.Evidence) *Broken {
	cfg.Affiliation = saved.Affiliation()
	return &Broken{cfg: cfg, saved: saved, cause: cause, boot: rand.Uint64(), heard: heard}
}

// Cause is why it cannot open.
func (b *Broken) Cause() error { return b.cause }

// Release closes the remains. Those that a salvage has ended stay until the node closes.
func (b *Broken) Release(closing bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.released = closing || !store.RemainsEnded(b.cfg.FS, b.cfg.Dir); b.released && b.remains != nil {
		_ = b.remains.Close() // they were only read
	}
	return b.released
}

func (b *Broken) open() (*store.Remains, error) {
	var founder uint64
	if id := b.saved.Identity(); id.GetNeverLegacy() {
		founder = id.Founder
	}
	return store.OpenRemains(b.cfg, b.saved.Store(), founder, b.cause)
}

// OwnCluster returns the one that the store names, if that can be read.
func (b *Broken) OwnCluster() string {
	remains, err := b.open()
	if err != nil {
		return ""
	}
	defer remains.Close()
	return remains.Cluster
}

// Use calls fn with the remains.
func (b *Broken) Use(fn func(*store.Remains) error) (err error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.released {
		return ErrNoStore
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

// Describe answers a salvage's first question.
func (b *Broken) Describe() (d *salvage.Description, _ error) {
	err := b.Use(func(r *store.Remains) error {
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
func (b *Broken) testify(v *salvage.Survivor) {
	evidence, kept := b.saved.Evidence()
	if !kept { // its ranges may have taken the disk for sound after any reboot
		for _, left := range v.Past {
			evidence.Alone = append(evidence.Alone, &wire.Reach{Store: v.Store, Incarnation: left.Incarnation, Syncs: left.Syncs})
		}
	}
	AddEvidence(v, evidence)
	AddEvidence(v, b.heard()) // it may have heard more than it saved
}

// AddEvidence adds what a node knows of old copies to the description of its store.
func AddEvidence(v *salvage.Survivor, e membership.Evidence) {
	v.Trusted, v.TrustedAlone, v.Heard = append(v.Trusted, e.Trusted...), append(v.TrustedAlone, e.Alone...), append(v.Heard, e.Heard...)
}
