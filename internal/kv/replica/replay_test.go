package replica

import (
	"errors"
	"math"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

type replayHost struct {
	*idleHost
	allowance, awaits int
}

func (h *replayHost) ReplayAllowance() *int { return &h.allowance }
func (h *replayHost) AwaitReplay(*Replica)  { h.awaits++ }

func TestOnlyWhatIsReadForAFollowerSpendsTheAllowance(t *testing.T) {
	r, idle := liveReplica(t)
	host := &replayHost{idleHost: idle, allowance: 10}
	first := r.log.LastIndex() + 1
	for index := first; index < first+100; index++ {
		host.batch.Append(r.log, []*raftpb.Entry{{Index: &index, Term: &r.applied.term, Data: []byte{writesTag}}})
	}
	r.env.Log.Write(host.batch, nil)
	r.log.Release(first + 99) // as after a restart, even the unapplied ones are only in the files
	r.host, r.raft.leader, r.applied.index = host, &leader{}, first+49

	for _, step := range []struct {
		what         string
		from         uint64
		read, awaits int
	}{
		{"within the allowance", first, 10, 0},
		{"beyond it", first + 10, 0, 1},
		{"while already waiting", first + 10, 0, 1},
		{"to be applied", first + 50, 50, 1},
	} {
		entries, err := storage{r.log, r}.Entries(step.from, first+100, math.MaxUint64)
		if len(entries) != step.read || host.awaits != step.awaits || (step.read == 0) != errors.Is(err, raft.ErrCompacted) {
			t.Errorf("%s: read %d entries, and has waited %d times: %v", step.what, len(entries), host.awaits, err)
		}
	}
}
