package replica

import (
	"cmp"
	"time"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Old versions go in two steps. The leader raises the range's horizon through the
// log, which makes them unreadable; then each replica sweeps its own disk at its
// own pace. A sweep also counts the range, after a split or a span delete.
const (
	// minHistory is kept whatever history.keep says, because a retried write is
	// recognized by the version that it left (R3).
	minHistory    = 10 * time.Second
	sweepStepKeys = 2048
	// reclaimEvery is how often the horizon may rise for deleted data, however long the history is.
	reclaimEvery = 30 * time.Second
	// A range that has span deletes all day is being counted for one part in
	// recountShare of the time, and at least once in longestRecountPause.
	recountShare        = 20
	longestRecountPause = 10 * time.Second
)

// upkeep is the background work that a replica has under way.
type upkeep struct {
	sweepQueued bool
	// counting is set while a sweep has taken over data.SizeStale.
	counting bool
	// swept is the horizon of the last whole sweep.
	swept int64
	// markedAt is when this replica learned of the layout's request marks.
	markedAt time.Duration
	// recountAt is when a span delete may next cause a sweep.
	recountAt     time.Duration
	checkpointing bool
	// compareAt is when the replicas are next compared, if this one leads then.
	compareAt time.Duration
	digesting bool
	keeping   keeping
	snapshots uint32
}

func (r *Replica) sizeStale() bool { return r.data.SizeStale || r.upkeep.counting }

// raiseHorizons reports whether it proposed to.
func (r *Replica) raiseHorizons() bool {
	d, h := &r.data, r.requestHorizons()
	keep := int64(max(r.env.Settings.HistoryKeep, minHistory))
	history := r.env.Peers.Expired(time.Duration(keep))
	deleted := d.WorthReclaiming(history) && history >= d.GCThreshold+min(keep/2, int64(reclaimEvery))
	soonVacant := history < d.VacantAt && d.VacantAt < history+min(keep/2, int64(reclaimEvery)) // and then far cheaper to clear
	if !soonVacant && (deleted || d.WorthCollecting(history, keep) && history >= d.GCThreshold+keep/2) {
		h = cmp.Or(h, &wire.Thresholds{})
		h.History = history
	}
	if h != nil {
		r.proposeChange(&wire.Change{Thresholds: h})
	}
	return h != nil
}

func (r *Replica) applyHorizons(h *wire.Thresholds) {
	d := &r.data
	d.GCThreshold, d.RequestThreshold = max(d.GCThreshold, h.History), max(d.RequestThreshold, h.Requests)
	d.DatedThreshold = max(d.DatedThreshold, d.RequestThreshold, h.Dated)
	d.Closed = max(d.Closed, d.GCThreshold, d.DatedThreshold)
	if len(h.RequestMarks) > 0 {
		r.editLayout().RequestMarks, r.upkeep.markedAt = h.RequestMarks, r.host.Now()
	}
}

// maybeSweep queues a sweep if there is something to count or to remove.
func (r *Replica) maybeSweep() {
	d, u := &r.data, &r.upkeep
	if u.sweepQueued || !r.state.HasData() {
		return
	}
	since := d.OldestGarbage()
	expired := since != 0 && since <= d.GCThreshold && u.swept < d.GCThreshold || d.HasExpiredRequests()
	urgency := Idle
	switch {
	case d.Divided, d.SizeStale && r.due(u.recountAt):
		urgency = Urgent
	case !expired:
		return
	case d.Vacant():
		urgency = Urgent // it takes no time
	case d.WorthReclaiming(d.GCThreshold), d.DatedBytes > r.requestLimit():
		urgency = Reclaiming
	}
	u.sweepQueued = true
	r.host.Background(urgency, r.startSweep)
}

// vacate clears a range in which all is garbage, without visiting its keys. The
// sweep that follows finds nothing, and puts the sizes right.
func (r *Replica) vacate() error {
	if !r.state.HasData() || !r.data.Vacant() {
		return nil
	}
	b := r.env.Engine.NewBatch()
	if err := b.Clear(r.desc().Span()); err != nil {
		return err
	}
	return b.Commit()
}

func (r *Replica) startSweep() Job {
	if err := r.vacate(); err != nil {
		r.host.Fail(err)
		return nil
	}
	data, ok := r.pin()
	if !ok {
		r.upkeep.sweepQueued = false
		return nil
	}
	d := &r.data
	r.upkeep.counting, d.SizeStale = d.SizeStale, false
	return &sweepJob{
		View: data, replica: r, epoch: r.View().epoch, began: r.host.Now(), before: *d,
		options: mvcc.GCOptions{
			Closed: d.Closed, GCThreshold: d.GCThreshold, RequestThreshold: d.RequestThreshold, DatedThreshold: d.DatedThreshold, MaxKeys: sweepStepKeys,
		},
	}
}

type sweepJob struct {
	*mvcc.View
	replica *Replica
	options mvcc.GCOptions
	// These are as they were when the data was pinned.
	epoch  uint64
	began  time.Duration
	before eval.State
}

func (j *sweepJob) Step() (bool, error) {
	r := j.replica
	garbage, done, err := j.FindGarbage(j.options)
	if err != nil {
		return true, err
	}
	current, err := r.gate.whileUnchanged(j.epoch, func() error { return r.env.Engine.Collect(garbage) })
	if err != nil || current && !done {
		return err != nil, err
	}
	tally := j.Tally()
	r.host.Post(func() { r.finishSweep(j, tally) })
	return true, nil
}

// finishSweep takes the sweep's counts, plus whatever was written meanwhile.
func (r *Replica) finishSweep(j *sweepJob, tally mvcc.Tally) {
	d, u := &r.data, &r.upkeep
	counting := u.counting
	u.sweepQueued, u.counting = false, false
	if r.View().epoch != j.epoch {
		d.SizeStale = d.SizeStale || counting
		r.maybeSweep()
		return
	}
	d.Recount(tally, &j.before)
	u.recountAt = r.host.Now() + min(recountShare*(r.host.Now()-j.began), longestRecountPause)
	d.Tombstones, u.swept = d.Tombstones.DropThrough(j.options.GCThreshold), j.options.GCThreshold

	b := r.env.Engine.NewBatch()
	r.saveProgress(b)
	r.tombstones.update(b, r.rangeID, d.Tombstones)
	if err := b.Commit(); err != nil {
		r.host.Fail(err)
		return
	}
	r.publish()
	r.meter.weigh(r.host.Now(), d.LiveBytes, r.env.Settings)
	r.maybeSweep()
	if r.serving() {
		r.tendNow()
	}
}
