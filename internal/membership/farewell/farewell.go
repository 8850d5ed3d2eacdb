// Package farewell lets a store that stopped cleanly keep its incarnation through a reboot (R46).
//
// A reboot loses the sync counter, and the disk alone cannot show that it is no old copy (R19). So a store that stops
// leaves a token with each of a few peers, its keepers. An image of the disk has the tokens too, but a keeper grants its
// token to one start only. The start that gets most of them is thus the only successor of the stop, and
// to its ranges it is a process that was paused. Any other draws a new incarnation.
//
// A start on the machine of the stop, which has not rebooted, needs only half of the tokens. No second start can be that
// one, and the other half are no majority. With four keepers it thus outlasts the loss of two.
//
// To stop:
//
//  1. Close the store, which never speaks again.
//  2. Ask the Candidates to Draw tokens until they are Enough, and Choose among those that do. With none, the sync counter stays.
//  3. Leave: blank the sync counter, and then write the farewell. One stop may leave only one proof.
//
// To start, before the store opens:
//
//  1. Load the farewell, and ask its keepers to Take their tokens, until the Claim is settled or has waited long enough.
//  2. Move the claim's Proof to the sync counter, or with none open the store with it. Erase the farewell.
//
// A keeper needs no consensus. One that may have forgotten a grant is in a new incarnation, and then refuses.
//
// The package has no clock or network. The model is in testing/model/farewell, and the reasons in journal/decisions/farewells.md.
package farewell

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Keepers is how many a store leaves tokens with, so that any one of them may be lost. It takes a fourth if two must share a zone or a machine.
const Keepers = 3

// File is the farewell's name in the data folder. It holds a CRC-32 of the message, and the message.
const File = "FAREWELL"

// Candidates returns the stores that could keep tokens for one, the best first. Those are on other machines, and
// take turns by zone, so that no one failure takes two keepers.
func Candidates(c *placement.Cluster, store uint64) (ids []uint64) {
	type candidate struct {
		id   uint64
		rank [5]int
	}
	var (
		all               []candidate
		self, _           = c.Store(store)
		inZone, onMachine = map[string]int{}, map[string]int{self.Machine: 1}
		stores            = c.IDs()
		own, _            = slices.BinarySearch(stores, store)
	)
	for _, id := range slices.Concat(stores[own:], stores[:own]) { // each store begins with others
		s, _ := c.Store(id)
		if id == store || s.Status > placement.Silent || s.Leaving { // a silent one may just have returned
			continue
		}
		all = append(all, candidate{id, [...]int{int(s.Status), oneIf(s.Draining || s.Full), onMachine[s.Machine], inZone[s.Zone], oneIf(s.Zone == self.Zone)}})
		onMachine[s.Machine]++
		inZone[s.Zone]++
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return slices.Compare(a.rank[:], b.rank[:]) })
	for _, s := range all {
		ids = append(ids, s.id)
	}
	return ids
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// domains are what may fail as a whole.
var domains = []func(placement.Store) string{func(s placement.Store) string { return s.Zone }, func(s placement.Store) string { return s.Machine }}

// spread returns one of some numbers of tokens, of which no zone or machine but the store's own has more than half, or nil.
func spread(drawn []*Token, c *placement.Cluster, store uint64, numbers ...int) []*Token {
	self, _ := c.Store(store)
	for _, n := range numbers {
		var chosen []*Token
		for _, t := range drawn {
			keeper, _ := c.Store(t.Keeper)
			crowds := func(of func(placement.Store) string) bool {
				return of(keeper) != "" && of(keeper) != of(self) && countIn(chosen, c, of, of(keeper)) >= n/2
			}
			if slices.ContainsFunc(domains, crowds) {
				continue
			} else if chosen = append(chosen, t); len(chosen) == n {
				return chosen
			}
		}
	}
	return nil
}

func countIn(tokens []*Token, c *placement.Cluster, of func(placement.Store) string, domain string) (n int) {
	for _, t := range tokens {
		keeper, _ := c.Store(t.Keeper)
		n += oneIf(of(keeper) == domain)
	}
	return n
}

// Enough reports whether there is no need to ask more Candidates.
func Enough(drawn []*Token, c *placement.Cluster, store uint64) bool {
	return spread(drawn, c, store, Keepers, Keepers+1) != nil
}

// stopped reports whether a store has lately stopped cleanly, or is about to.
func stopped(s placement.Store) bool { return s.Draining && s.Status != placement.Dead }

// Choose returns the tokens to list in a farewell, of those that were drawn. fellows are the voters of the store's ranges.
//
// A farewell costs the sync counter, with which a restart of the process needs nobody. That is worth it if any one keeper may
// fail. A sole keeper is worth it only while a fellow is lost, so that a reboot would stop ranges. But a peer that has
// stopped cleanly may be the first of a whole cluster, whose last stores must keep their counters for the others to return.
//
// The same goes for keepers that are mostly in one zone, or on one machine, once a peer outside the store's own has stopped.
// Two that are apart will do beside a fellow that has stopped: a restart needs either, and a reboot with both no longer needs that fellow.
func Choose(drawn []*Token, c *placement.Cluster, store uint64, fellows []uint64) []*Token {
	if tokens := spread(drawn, c, store, Keepers, Keepers+1); tokens != nil {
		return tokens
	}
	self, _ := c.Store(store)
	lost, keepsCounter := false, false
	for _, id := range c.IDs() {
		s, _ := c.Store(id)
		if id == store || s.Status == placement.Gone || slices.ContainsFunc(drawn, func(t *Token) bool { return t.Keeper == id }) {
			continue
		}
		elsewhere := func(of func(placement.Store) string) bool {
			mostly := func(t *Token) bool {
				keeper, _ := c.Store(t.Keeper)
				return of(keeper) != "" && of(keeper) != of(self) && 2*countIn(drawn[:Keepers], c, of, of(keeper)) > Keepers
			}
			return of(s) != of(self) && slices.ContainsFunc(drawn, mostly)
		}
		keepsCounter = keepsCounter || stopped(s) && (len(drawn) < Keepers || slices.ContainsFunc(domains, elsewhere))
		lost = lost || slices.Contains(fellows, id)
	}
	switch {
	case keepsCounter && lost:
		return spread(drawn, c, store, 2)
	case keepsCounter:
		return nil
	case len(drawn) >= Keepers:
		return drawn[:Keepers]
	}
	return drawn[:min(len(drawn), oneIf(lost))]
}

// Counter is the stopped store's sync counter.
type Counter interface {
	Store(incarnation, syncs uint64)
	Load() (incarnation, syncs uint64)
	// Stop returns what SetStop has set since the last Store, or 0. A count alone names no stop, as another incarnation can pass through it.
	Stop() uint64
	SetStop(incarnation uint64)
}

// Leave makes a farewell the only proof of a stop. counter may be nil. It keeps its count, which still shows an older disk to be old.
func Leave(disk vfs.FS, dir string, f *Farewell, counter Counter) error {
	if counter != nil {
		counter.Store(0, f.Syncs)
		counter.SetStop(f.Incarnation)
	}
	path, body := disk.PathJoin(dir, File), wire.Encode(f)
	return diskfile.Replace(disk, path, path+".new", append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...))
}

// Load returns nil unless the folder has a farewell that can be read.
func Load(disk vfs.FS, dir string) *Farewell {
	file, err := disk.Open(disk.PathJoin(dir, File))
	if err != nil {
		return nil
	}
	defer file.Close()
	f := new(Farewell)
	data, err := io.ReadAll(file)
	if err != nil || len(data) <= 4 || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:]) || f.UnmarshalVT(data[4:]) != nil {
		return nil
	}
	return f
}

// Erase deletes the folder's farewell. One that stays is void, since its tokens are taken or its incarnation has ended.
func Erase(disk vfs.FS, dir string) error {
	if err := disk.Remove(disk.PathJoin(dir, File)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return diskfile.SyncDir(disk, dir)
}

// A Claim is one start's attempt to take a farewell's tokens.
type Claim struct {
	*TakeRequest
	// granted has the keepers that have answered.
	granted map[uint64]bool
	// home is set if the sync counter is as the stop left it.
	home bool
}

// NewClaim takes a random name.
func NewClaim(f *Farewell, name uint64) *Claim {
	return &Claim{&TakeRequest{Farewell: f, Name: name | 1}, map[uint64]bool{}, false}
}

// Beside tells the claim of this machine's sync counter, which may be nil. A Proof holds only if it is then put in that very
// counter, and no other process has had that meanwhile.
func (c *Claim) Beside(counter Counter) {
	if c.home = false; counter != nil {
		incarnation, syncs := counter.Load()
		c.home = incarnation == 0 && syncs != 0 && syncs == c.Farewell.Syncs && counter.Stop() == c.Farewell.Incarnation
	}
}

func (c *Claim) suffice(grants int) bool { return 2*grants+oneIf(c.home) > len(c.Farewell.Tokens) }

// Unanswered returns the tokens that are yet to be asked for.
func (c *Claim) Unanswered() []*Token {
	return slices.DeleteFunc(slices.Clone(c.Farewell.Tokens), func(t *Token) bool { _, answered := c.granted[t.Keeper]; return answered })
}

// Hear takes the answer from a token's address. If another store is there, that counts as a refusal unless the keeper is heard elsewhere.
func (c *Claim) Hear(asked *Token, r *TakeResponse) {
	if r.Keeper != asked.Keeper && !c.granted[asked.Keeper] {
		c.granted[asked.Keeper] = false
	}
	if c.Farewell.tokenOf(r.Keeper) != nil {
		c.granted[r.Keeper] = c.granted[r.Keeper] || r.GrantedTo == c.Name
	}
}

func (f *Farewell) tokenOf(keeper uint64) *Token {
	if i := slices.IndexFunc(f.GetTokens(), func(t *Token) bool { return t.Keeper == keeper }); i >= 0 {
		return f.Tokens[i]
	}
	return nil
}

func (c *Claim) grants() (n int) {
	for _, granted := range c.granted {
		n += oneIf(granted)
	}
	return n
}

// Settled reports whether further answers could make no difference.
func (c *Claim) Settled() bool {
	return c.Proof() != nil || !c.suffice(c.grants()+len(c.Unanswered()))
}

// ProofAnywhere is a Proof that needs no sync counter.
func (c *Claim) ProofAnywhere() *wire.Reach {
	if c == nil {
		return nil
	}
	away := *c
	away.home = false
	return away.Proof()
}

// Proof is for store.Config.Farewell. It is nil unless enough of the keepers have granted.
func (c *Claim) Proof() *wire.Reach {
	if c == nil || !c.suffice(c.grants()) {
		return nil
	}
	return &wire.Reach{Store: c.Farewell.Store, Incarnation: c.Farewell.Incarnation, Syncs: c.Farewell.Syncs}
}
