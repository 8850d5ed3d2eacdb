package replica

import (
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// startSplitSearch returns the job that looks for the key which halves the range, or nil.
func (r *Replica) startSplitSearch(byLive bool, report func(found *wire.Split, generation uint64)) Job {
	data, ok := r.pin()
	if !ok {
		report(nil, 0)
		return nil
	}
	generation := r.desc().Generation
	job := &searchJob{View: data, span: r.desc().Span(), data: r.data, byLive: byLive, settings: r.env.Settings}
	job.snapshotBytes, job.data.Holds = r.data.SnapshotBytes(), nil
	job.report = func(found *wire.Split) {
		r.host.Post(func() {
			if report(found, generation); r.raft.Leads() {
				r.leading.ReconcileNow()
			}
		})
	}
	return job
}

type searchJob struct {
	*mvcc.View
	span keys.Span
	// data lacks the holds, which the worker goes on changing. snapshotBytes counts them.
	data          eval.State
	snapshotBytes int64
	// byLive is set if it is the live data that must be halved.
	byLive   bool
	settings *settings.Settings
	report   func(*wire.Split)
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
	if key, left, err := j.SplitKey(j.data.Closed, j.data.LiveBytes/2); key != nil || err != nil {
		return &wire.Split{Key: key, LeftBytes: left}, err
	}
	size := placement.Size{Live: j.data.LiveBytes, Stored: j.snapshotBytes, Records: j.data.NamedBytes + j.data.DatedBytes}
	if size.Overfull(j.settings) {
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
	if copied := left.Bytes() + right.Bytes() - t.Bytes(); copied > j.snapshotBytes/2 {
		return nil, nil
	}
	return &wire.Split{Key: key, LeftBytes: j.data.LiveBytes / 2}, nil
}
