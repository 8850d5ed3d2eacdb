package farewell

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/wire"
)

var (
	errStopping = errors.New("the node is stopping too")
	errUnknown  = errors.New("the node does not know that store, in that incarnation")
)

// A Keeper keeps tokens for other stores, in a running store. It is safe for concurrent use, and waits for the disk.
type Keeper struct {
	store *store.Store

	stopping atomic.Bool
	// mu is held while the disk is waited for.
	mu sync.Mutex
}

// NewKeeper must be called once for each opening of a store.
func NewKeeper(s *store.Store) *Keeper { return &Keeper{store: s} }

// Stopping comes before the store asks for tokens of its own, so that no two stores wait for each other to return.
func (k *Keeper) Stopping() { k.stopping.Store(true) }

// Leaving comes before the store closes. It sees that no two of its farewells name the same sync, since the counter tells them apart by that.
func (k *Keeper) Leaving() error {
	if k.Stopping(); k.store.Syncs() > k.store.SyncsAtOpen() {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	kept, err := k.load()
	if err != nil {
		return err
	}
	return k.store.Tokens().Save(wire.Encode(kept))
}

// load forgets the tokens of an earlier incarnation, since their grants may have been lost.
func (k *Keeper) load() (*Kept, error) {
	kept := new(Kept)
	record, err := k.store.Tokens().Load()
	if err == nil {
		err = kept.UnmarshalVT(record)
	}
	if kept.Incarnation != k.store.Incarnation() {
		kept = &Kept{Incarnation: k.store.Incarnation()}
	}
	return kept, err
}

// knows reports whether a store is still in the cluster and in an incarnation, as far as the keeper has heard.
func (k *Keeper) knows(id, incarnation uint64) bool {
	s, known := k.store.Cluster().Store(id)
	return known && s.Status != placement.Gone && s.Incarnation == incarnation
}

// Draw takes a random number for the token. The keeper chooses that, so that no late request can put back one that was taken.
func (k *Keeper) Draw(req *DrawRequest, random uint64) (*Token, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.stopping.Load() {
		return nil, errStopping
	} else if !k.knows(req.Store, req.Incarnation) {
		return nil, errUnknown
	}
	kept, err := k.load()
	if err != nil {
		return nil, err
	}
	kept.Tokens = slices.DeleteFunc(kept.Tokens, func(t *KeptToken) bool {
		s, _ := k.store.Cluster().Store(t.Store)
		return t.Store == req.Store || s.Status == placement.Gone
	})
	kept.Tokens = append(kept.Tokens, &KeptToken{Store: req.Store, Value: random})
	if err := k.store.Tokens().Save(wire.Encode(kept)); err != nil {
		return nil, err
	}
	return &Token{Keeper: k.store.ID(), Value: random}, nil
}

// Take grants a token to the first name that asks, and again to the same. It refuses if the store is heard to have gone on
// in another incarnation, as after a start that gave up.
func (k *Keeper) Take(req *TakeRequest) (*TakeResponse, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	f, answer := req.GetFarewell(), &TakeResponse{Keeper: k.store.ID()}
	asked := f.tokenOf(answer.Keeper)
	if asked == nil || req.Name == 0 || k.store.Ended() {
		return answer, nil
	}
	kept, err := k.load()
	if err != nil {
		return nil, err
	}
	heard, _ := k.store.Cluster().Store(f.Store)
	i := slices.IndexFunc(kept.Tokens, func(t *KeptToken) bool { return t.Store == f.Store && t.Value == asked.Value })
	if i < 0 || kept.Tokens[i].Taker != 0 && kept.Tokens[i].Taker != req.Name || heard.Incarnation != 0 && heard.Incarnation != f.Incarnation {
		return answer, nil
	}
	// It is saved again for a repeat, since the last try may have failed before the log was synced.
	kept.Tokens[i].Taker, answer.GrantedTo = req.Name, req.Name
	if err := k.store.Tokens().Save(wire.Encode(kept)); err != nil {
		return nil, err
	}
	return answer, nil
}
