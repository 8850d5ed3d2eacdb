package store

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/placement"
)

// rot gives each of some stores a flipped bit in the value of "m", which none has in memory.
func (c *stepped) rot(stores ...int) {
	value := make([]byte, 40<<10)
	random := rand.NewChaCha8([32]byte{})
	for _, key := range []string{"a", "z", "m"} {
		_, _ = random.Read(value)
		request := put(key, key)
		request.Write.Mutation.Value = slices.Clone(value)
		c.ask(request)
	}
	c.run(3 * time.Second)
	for _, i := range stores {
		c.restart(i) // which flushes
		s, flipped := c.restart(i), false
		names, _ := s.fs.List("store/state")
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }) {
			f, err := s.fs.OpenReadWrite("store/state/"+name, vfs.WriteCategoryUnspecified)
			if err != nil {
				c.t.Fatal(err)
			}
			content, _ := io.ReadAll(f)
			if at := bytes.Index(content, value[len(value)/2:]); at >= 0 {
				_, _ = f.WriteAt([]byte{content[at] ^ 1}, int64(at))
				flipped = true
			}
			f.Close()
		}
		if !flipped {
			c.t.Fatal("no table holds the value")
		}
	}
	c.tell(func(*placement.Store) {})
	c.run(5 * time.Second)
}

// tell gossips as nodes would, with some change.
func (c *stepped) tell(change func(*placement.Store)) {
	var facts []placement.Store
	for _, s := range c.stores {
		facts = append(facts, placement.Store{ID: s.ID(), Incarnation: s.Incarnation(), Draining: s.Damaged()})
		change(&facts[len(facts)-1])
	}
	c.gossip.cluster.Store(placement.NewCluster(facts))
}

func TestDamagedStoreVotesUntilItCanBeSpared(t *testing.T) {
	c := newStepped(t)
	c.rot(1)
	damaged, away := c.stores[1], c.stores[2]
	c.tell(func(s *placement.Store) {
		if s.ID == away.ID() {
			s.Status = placement.Silent
		}
	})
	if c.serves(damaged, "m") || !damaged.Damaged() {
		t.Fatal("the damage was not met")
	}
	if c.run(time.Minute); damaged.failure() != nil || !c.ask(put("b", "1")) || !c.serves(damaged, "b") {
		t.Fatalf("it did not go on while it was needed: %v", damaged.failure())
	}
	c.tell(func(*placement.Store) {})
	if c.run(5 * time.Second); !errors.Is(damaged.failure(), ErrCorrupt) {
		t.Errorf("once it could be spared, its failure is %v", damaged.failure())
	}
}

func TestOnlyOneOfTwoDamagedStoresStops(t *testing.T) {
	c := newStepped(t)
	c.rot(1, 2)
	for _, s := range c.stores[1:] {
		s.Submit([]*seampb.Request{{Read: &seampb.Read{Key: []byte("m"), Mode: seampb.Read_RECENT}}}, responder(func(*seampb.Response) {}))
	}
	c.run(time.Second)
	c.tell(func(*placement.Store) {})
	c.run(time.Minute)
	if a, b := c.stores[1], c.stores[2]; !a.Damaged() || !b.Damaged() || (a.failure() == nil) == (b.failure() == nil) || !c.ask(put("b", "1")) {
		t.Errorf("their failures are %v and %v", a.failure(), b.failure())
	}
}

func TestBadPageHaltsAReplicaOnlyToSaveAMajority(t *testing.T) {
	for third, halts := range map[placement.Status]bool{placement.Silent: false, placement.Gone: true} {
		c := newStepped(t)
		c.rot(1)
		c.tell(func(s *placement.Store) {
			if s.ID == c.stores[2].ID() {
				s.Status = third
			}
		})
		c.ask(put("m", "new"))
		c.run(time.Second)
		err := c.stores[1].failure()
		if _, blamed := errors.AsType[*ReplicaError](err); blamed != halts || !errors.Is(err, ErrCorrupt) {
			t.Errorf("with the third store's status at %d, the failure is %v", third, err)
		}
	}
}
