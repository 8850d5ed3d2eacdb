//go:build knownbugs

package store

import (
	"errors"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestHaltedReplicaIsRebuiltFromTheOthers(t *testing.T) {
	if knownbug.Shows(t, "halted-replica-stays") {
		return
	}
	c := newStepped(t)
	c.run(2 * time.Second)
	s := c.stores[2]
	c.garble(s, 1, strangeEntries()["undecodable writes"])
	c.ask(put("a", "1"))
	if c.run(time.Minute); s.Stats().Halted > 0 {
		t.Errorf("the replica has stopped at %s", c.info(s, 1).Halted)
	}
}

func TestStoreOpensThoughOneRangesRecordMakesNoSense(t *testing.T) {
	if knownbug.Shows(t, "senseless-data-exits") {
		return
	}
	c := newStepped(t)
	c.run(time.Second)
	disk := copyOf(t, c.stores[0].fs, "store")
	engine, err := mvcc.Open(disk, "store/state", mvcc.Options{})
	if err != nil {
		t.Fatal(err)
	}
	b, state, twin := engine.NewBatch(), c.stores[0].index.get(rangestate.FirstRange).View().RangeState.CloneVT(), apply.New(2)
	state.Range.Id = 2
	twin.Install(rangestate.State{RangeState: state}, eval.State{})
	twin.Save(b, new(apply.Scratch), rangestate.Origin)
	if err := errors.Join(b.Commit(), engine.Close(), c.tryToOpen(disk)); err != nil {
		t.Error(err)
	}
}
