package replica

import (
	"bytes"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// startSplitSearch returns the job that looks for the key which halves the range, or nil.
func (r *Replica) startSplitSearch(byLive bool, report func(found *wire.Split, generation uint64)) storeenv.Job {
	data, ok := r.pin()
	if !ok {
		report(nil, 0)
		return nil
	}
	generation := r.machine.Desc().Generation
	job := &searchJob{View: data, span: r.machine.Span(), data: r.machine.Data, byLive: byLive, settings: r.env.Settings()}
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
	data eval.State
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

func (j *searchJob) size() placement.Size {
	return placement.Size{Live: j.data.LiveBytes, Stored: j.data.SnapshotBytes(), Records: j.data.NamedBytes + j.data.DatedBytes}
}

func (j *searchJob) halveLive() (*wire.Split, error) {
	if key, left, err := j.SplitKey(j.data.Closed, j.data.LiveBytes/2); key != nil || err != nil {
		return &wire.Split{Key: key, LeftBytes: left}, err
	}
	if j.size().Overfull(j.settings) {
		return j.halveStored()
	}
	return nil, nil
}

// halveStored finds no key if most of the range is tombstones that both halves would need.
func (j *searchJob) halveStored() (*wire.Split, error) {
	key, err := j.StoredSplitKey(j.data.StoredBytes / 2)
	leftBytes := j.data.LiveBytes / 2
	if key == nil && err == nil && j.size().Records > placement.MaxRecords(j.settings) {
		key, leftBytes, err = j.besideOnlyKey()
	}
	if key == nil || err != nil {
		return nil, err
	}
	t := j.data.Tombstones
	left, right := t.Clip(keys.Span{Start: j.span.Start, End: key}), t.Clip(keys.Span{Start: key, End: j.span.End})
	if copied := left.Bytes() + right.Bytes() - t.Bytes(); copied > j.data.SnapshotBytes()/2 {
		return nil, nil
	}
	return &wire.Split{Key: key, LeftBytes: leftBytes}, nil
}

// besideOnlyKey returns a boundary that takes other keys out of the range of the only one that stores
// anything, or nil once it is alone. Request IDs are limited by the range, so they would share its limit.
func (j *searchJob) besideOnlyKey() (boundary []byte, leftBytes int64, err error) {
	only, err := j.FirstStoredKey()
	if err != nil {
		return nil, 0, err
	}
	if j.span.Contains(only) && !bytes.Equal(only, j.span.Start) {
		return only, 0, nil
	}
	if !j.span.Divisible() {
		return nil, 0, nil
	}
	return keys.Following(j.span.Start), j.data.LiveBytes, nil
}
