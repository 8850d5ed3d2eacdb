package systemapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/system"
)

// soleVoter is a store whose first range needs no other.
type soleVoter struct {
	Store
	written string
}

func (*soleVoter) Time() (int64, bool)          { return 1, true }
func (*soleVoter) Settings() *settings.Settings { return &settings.Settings{Replicas: 3} }
func (*soleVoter) System() *system.Copy         { return new(system.Copy) }

type firstRangeOf struct {
	Cluster
	voter *soleVoter
}

func (r firstRangeOf) System(_ context.Context, op *seampb.SystemOp) ([]*seampb.SystemRecord, error) {
	for _, put := range op.Update.GetPuts() {
		r.voter.written += string(put.Value)
	}
	written, _ := system.Records(nil).Apply(op.Update)
	return written, nil
}

func TestSoleVoterCanRemoveLostNodesOnceTheTrailHasThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter := new(soleVoter)
		s := New(Config{
			Addr: "a", FS: vfs.NewMem(), Cluster: firstRangeOf{voter: voter}, Store: func() (Store, error) { return voter, nil },
			Nodes:   func() []*seampb.Address { return []*seampb.Address{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}} },
			Connect: func(string) (*grpc.ClientConn, error) { return nil, errors.New("it is lost") },
		})
		s.Begin(&seampb.Actor{}, "remove", "store:2")
		if err := s.Secure(); err != nil || !strings.Contains(voter.written, "store:2"+unsureNote) {
			t.Errorf("it ends in %v, and the trail has %q", err, voter.written)
		}
	})
}

// A keyspace is a first range that applies what it is sent.
type keyspace struct {
	Cluster
	records   system.Records
	meanwhile func()
}

func (k *keyspace) System(_ context.Context, op *seampb.SystemOp) ([]*seampb.SystemRecord, error) {
	k.records, _ = k.records.Apply(op.Update)
	k.meanwhile()
	return k.records.Under(op.Prefixes...), nil
}

func TestFloodOfSplitsPushesOutOnlyItsOldest(t *testing.T) {
	first := new(keyspace)
	cfg := Config{FS: vfs.NewMem(), Cluster: first, Store: func() (Store, error) { return new(soleVoter), nil }}
	a, b, admin := New(cfg), New(cfg), &seampb.Actor{Name: "admin"}
	for i := range 3000 {
		[]*Service{a, b}[i%2].Audit(RangeOps, admin, "range split", fmt.Sprint(i), 0)
	}
	a.Audit(RangeOps, admin, "range merge", "merged", 0)
	first.meanwhile = sync.OnceFunc(func() { a.Audit(RangeOps, &seampb.Actor{Name: "other"}, "range split", "another's", 0) })
	err := errors.Join(a.Flush(t.Context()), a.Flush(t.Context()), b.Flush(t.Context()))
	entries, _ := entriesIn(first.records)
	for detail, want := range map[string]bool{"merged": true, "another's": true, "2999": true, "1": false} {
		if slices.ContainsFunc(entries, func(e *seampb.AuditEntry) bool { return e.Detail == detail }) != want || err != nil {
			t.Errorf("the trail has %q: %t, %v", detail, !want, err)
		}
	}
}

func TestCallerThatFindsNoRoomIsRefusedUntilTheOthersAreWritten(t *testing.T) {
	first := &keyspace{meanwhile: func() {}}
	s := New(Config{FS: vfs.NewMem(), Cluster: first, Store: func() (Store, error) { return new(soleVoter), nil }, Nodes: func() []*seampb.Address { return nil }})
	go s.keepSpool(t.Context())
	const callers = 400
	refusals, done := 0, Deletes{Spans: []keys.Span{keys.Prefix([]byte(strings.Repeat("k", 100)))}, Timestamp: 1}
	for i := 0; i < callers; {
		if settle, err := s.AuditDeletes(&seampb.Actor{Name: fmt.Sprint(i)}, Deletes{Spans: done.Spans}); err == nil {
			settle(done)
			i++
		} else if refusals++; refusals > 1 || s.Flush(t.Context()) != nil {
			t.Fatal(err)
		}
	}
	if err := s.Flush(t.Context()); err != nil || len(first.records) != callers || refusals != 1 {
		t.Errorf("the trail has %d entries after %d refusals: %v", len(first.records), refusals, err)
	}
}

func TestLogHasTheEntryThatANodeWitnesses(t *testing.T) {
	var log strings.Builder
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s := New(Config{FS: vfs.NewMem(), Logger: slog.New(slog.NewTextHandler(&log, nil)), Store: func() (Store, error) { return new(soleVoter), nil }})
	s.Witness(ctx, &seampb.Actor{Name: "ann"}, "check removal", "store 7", 0)
	if !strings.Contains(log.String(), `action="check removal" request="store 7" by=ann`) {
		t.Errorf("the log has %q", log.String())
	}
}
