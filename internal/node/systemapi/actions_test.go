package systemapi

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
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
	return nil, nil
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
