package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// The simulator has one thread, so in it no read is ever half way through the gate.
// These tests put one there.

// idleHost is a worker that does nothing that it is asked to, but for onPost.
type idleHost struct {
	Host
	batch  *raftlog.Batch
	onPost func()
}

func (h *idleHost) Now() time.Duration                    { return time.Second }
func (h *idleHost) Mono() time.Duration                   { return time.Second }
func (h *idleHost) Wall() int64                           { return int64(time.Hour) }
func (h *idleHost) Rand() *rand.Rand                      { return rand.New(rand.NewPCG(1, 1)) }
func (h *idleHost) LogBatch() *raftlog.Batch              { return h.batch }
func (h *idleHost) Post(func())                           { h.onPost() }
func (h *idleHost) AfterLog(fn func())                    { fn() }
func (*idleHost) Scratch() *apply.Scratch                 { return new(apply.Scratch) }
func (*idleHost) Answer(raftgroup.Sender, *wire.Message)  {}
func (*idleHost) AfterSync(func())                        {}
func (*idleHost) Checkpoint(*Replica, *mvcc.Track)        {}
func (*idleHost) Schedule(*Replica)                       {}
func (*idleHost) SetTimer(*storeenv.Alarm, time.Duration) {}
func (*idleHost) Local(uint64) *Replica                   { return nil }

// liveReplica returns a follower of the range that holds every key.
func liveReplica(t *testing.T) (*Replica, *idleHost) {
	fs, host, defaults := vfs.NewMem(), &idleHost{onPost: func() {}}, settings.Default()
	env := &Env{Env: storeenv.Env{
		Store: 1, Incarnation: 1, Logger: slog.New(slog.DiscardHandler),
		Peers: peers.NewTable(1, 1, 1, host), Directory: directory.New(),
	}}
	env.SetSettings(&defaults)
	env.Used.Store(true) // as if another range had data
	var err error
	if env.Engine, err = mvcc.Open(fs, "state", mvcc.Options{CacheBytes: 1 << 20, MemTableBytes: 1 << 20, Logger: env.Logger}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = env.Engine.Close() })
	if env.Log, err = raftlog.Open(fs, "log", raftlog.Options{SegmentBytes: 16 << 10, Logger: env.Logger}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = env.Log.Close() })
	host.batch = env.Log.NewBatch()
	r := New(env, host, rangestate.FirstRange, 1, &wire.Introduction{})
	r.Bootstrap(env.Engine.NewBatch(), "")
	r.finishInstall(time.Hour)
	return r, host
}

// noOwners is a store that has no room for a split's right half.
type noOwners struct{ Owners }

func (noOwners) RightHalf(*seampb.Descriptor) (*Replica, error) { return nil, nil }
func (noOwners) Divide(_, _ *Replica)                           {}

var restrictions = map[string]func(*Replica){
	"destroyed": func(r *Replica) { r.destroy(&apply.MetaList{}, nil) },
	"installing": func(r *Replica) {
		r.beginInstall(&apply.MetaList{}, installation{state: r.machine.State, data: r.machine.Data, at: r.raft.Applied()})
	},
	"narrower": func(r *Replica) {
		left := r.machine.State.Apply(&wire.Change{Generation: 1, Split: &wire.Split{Key: []byte("g"), Right: 2}}, r.raft.Applied())
		_ = r.applySplit(r.env.Engine.NewBatch(), left, 0, noOwners{})
	},
	"GC threshold": func(r *Replica) {
		r.machine.Data.GCThreshold, r.changed = r.machine.Data.Closed, true
		r.Publish(new(admission.Replies))
	},
}

func readAtLast(r *Replica, key string) admission.Call {
	read := &seampb.Read{Key: []byte(key), Mode: seampb.Read_AT, Timestamp: r.View().Closed()}
	return admission.Call{Request: &seampb.Request{Read: read}}
}

func TestRestrictionWaitsForAReaderInTheGate(t *testing.T) {
	for name, restrict := range restrictions {
		t.Run(name, func(t *testing.T) {
			r, host := liveReplica(t)
			done, posted := make(chan struct{}), false
			// A read this near to last asks for an advance, between the check and the pin.
			host.onPost = func() {
				posted = true
				go func() {
					defer close(done)
					restrict(r)
				}()
				select {
				case <-done:
					t.Error("the disk could change under a read that has been checked")
				case <-time.After(100 * time.Millisecond):
				}
			}
			if _, wait, err := r.Read(readAtLast(r, "h"), r.View().Closed()+int64(time.Second)); wait || err != nil || !posted {
				t.Fatalf("the read did not pass: %v", err)
			}
			<-done
		})
	}
}

// A read may have been routed to a replica just before it lost the key.
func TestGateStopsAReadOfWhatTheReplicaHasLost(t *testing.T) {
	for _, name := range []string{"destroyed", "installing", "narrower"} {
		r, _ := liveReplica(t)
		call := readAtLast(r, "h")
		restrictions[name](r)
		if _, wait, _ := r.Read(call, r.View().Closed()); !wait {
			t.Errorf("%s: the read passed", name)
		}
	}
}

func TestBackgroundWriteStopsAtARestriction(t *testing.T) {
	for name, restrict := range restrictions {
		r, _ := liveReplica(t)
		epoch := r.View().Epoch
		restrict(r)
		// What was garbage at a lower GC threshold still is.
		if wrote, _ := r.gate.WhileUnchanged(epoch, func() error { return nil }); wrote != (name == "GC threshold") {
			t.Errorf("%s: a collection could still delete: %t", name, wrote)
		}
	}
}

// A reader that took the new closed timestamp from the old view would see the deleted keys.
func TestSpanDeleteIsPublishedWithItsTimestamp(t *testing.T) {
	r, _ := liveReplica(t)
	r.changed = false
	old, d := r.View(), &r.machine.Data
	d.Closed += int64(time.Second)
	d.Tombstones = d.Tombstones.Add(keys.Span{Start: []byte("a"), End: []byte("b")}, d.Closed)
	r.publishApplied(old)
	if old.Closed() == d.Closed || !r.View().Tombstones.Same(d.Tombstones) {
		t.Error("a view is closed past a span delete that it lacks")
	}
}
