package replica

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// applySplit hands part of the replica's keys to the right half. No data moves.
// rangestate/split.go has the protocol.
func (r *Replica) applySplit(b *mvcc.Batch, left rangestate.State, leftBytes int64, owners Owners) error {
	state := left.RightHalf()
	desc := state.Range
	r.setRangeState(left)
	r.data.SizeStale = r.gc.sizeStale()
	data := r.data.Divide(r.desc().Span(), desc.Span(), leftBytes)

	right, err := owners.RightHalf(desc)
	if err != nil {
		return err
	}
	r.restrict()
	r.saveAll(b)
	if right != nil {
		r.meter.NoteSplit(r.host.Now(), &right.meter)
		right.checker.lineage = descendsFrom(r.checker.lineage.sources)
		right.beginInstall(b, installation{state: state, data: data, at: rangestate.Origin})
	} else {
		r.meter.NoteSplit(r.host.Now(), nil)
		if err := b.Clear(desc.Span()); err != nil { // no view covers these keys any more
			return err
		}
	}
	owners.Divide(r, right)
	if err := b.Commit(); err != nil {
		return err
	}
	r.env.Directory.Learn(&seampb.Route{Range: desc})
	delay := raftgroup.CampaignRetry
	if r.raft.Leads() {
		delay = 0
		r.env.Counters.Splits.Add(1)
		r.logger().Info("split", "key", string(desc.Start), "right", desc.Id)
	}
	if right != nil {
		right.host.AfterSync(func() { right.finishInstall(delay) })
	}
	return nil
}

// splitSettled reports whether the split that made this range can no longer be
// lost. If a store installed this range while only a minority knew that the split
// is committed, it would for ever refuse the rest's wider left half (R12).
func (r *Replica) splitSettled() bool {
	parent := r.host.Local(r.rangeState.Parent)
	return r.raft.Applied().Index > rangestate.Origin.Index || parent == nil || !parent.View().RangeState.Unsettled(r.rangeID)
}

func (r *Replica) startSplitSearch(byLive bool, report func(found *wire.Split, generation uint64)) Job {
	data, ok := r.pin()
	if !ok {
		report(nil, 0)
		return nil
	}
	generation := r.desc().Generation
	return &searchJob{View: data, span: r.desc().Span(), data: r.data, byLive: byLive, maxStored: placement.MaxStored(r.env.Settings), report: func(found *wire.Split) {
		r.host.Post(func() {
			if report(found, generation); r.raft.Leads() {
				r.leading.ReconcileNow()
			}
		})
	}}
}

type searchJob struct {
	*mvcc.View
	span keys.Span
	data eval.State
	// byLive is set if it is the live data that must be halved.
	byLive    bool
	maxStored int64
	report    func(*wire.Split)
}

func (j *searchJob) Step() (bool, error) {
	search := j.halveStored
	if j.byLive {
		search = j.halveLive
	}
	split, err := search()
	if err == nil {
		j.report(split)
	}
	return true, err
}

func (j *searchJob) halveLive() (*wire.Split, error) {
	// One large value can hold the middle of the range. Any key will do then.
	for _, target := range []int64{j.data.LiveBytes / 2, 1} {
		if key, left, err := j.SplitKey(j.data.Closed, target); key != nil || err != nil {
			return &wire.Split{Key: key, LeftBytes: left}, err
		}
	}
	if j.data.SnapshotBytes() > j.maxStored {
		return j.halveStored()
	}
	return nil, nil
}

// halveStored finds no key if most of the range is tombstones that both halves would need.
func (j *searchJob) halveStored() (*wire.Split, error) {
	key, err := j.StoredSplitKey(j.data.StoredBytes / 2)
	if key == nil || err != nil {
		return nil, err
	}
	t := j.data.Tombstones
	left, right := t.Clip(keys.Span{Start: j.span.Start, End: key}), t.Clip(keys.Span{Start: key, End: j.span.End})
	if copied := left.Bytes() + right.Bytes() - t.Bytes(); copied > j.data.SnapshotBytes()/2 {
		return nil, nil
	}
	return &wire.Split{Key: key, LeftBytes: j.data.LiveBytes / 2}, nil
}
