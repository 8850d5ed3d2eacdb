package replica

import (
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A range that has span deletes all day is being counted for one part in
// recountShare of the time, and at least once in longestRecountPause.
const (
	recountShare        = 20
	longestRecountPause = 10 * time.Second
)

// collector removes from a replica's disk what its GC thresholds have made unreadable. Each
// replica does so at its own pace. A collection also counts the range, after a split or a span delete.
type collector struct {
	replica *Replica
	queued  bool
	// collectedTo is the GC threshold of the last whole collection.
	collectedTo int64
	// recountAt is when a span delete may next cause one.
	recountAt time.Duration
}

// consider queues a collection if there is something to count or to remove.
func (c *collector) consider() {
	r := c.replica
	d := &r.machine.Data
	if c.queued || !r.gate.State().HasData() {
		return
	}
	since := d.OldestGarbage()
	expired := since != 0 && since <= d.GCThreshold && c.collectedTo < d.GCThreshold || d.HasExpiredRequests()
	urgency := storeenv.Idle
	switch {
	case d.Divided, d.SizeStale && r.clock.Due(c.recountAt):
		urgency = storeenv.Urgent
	case !expired, controller.SoonVacant(r.env.Settings(), d, d.GCThreshold): // a merge may have raised the threshold
		return
	case d.Vacant():
		urgency = storeenv.Urgent // it takes no time
	case d.WorthReclaiming(d.GCThreshold):
		urgency = storeenv.Reclaiming
	}
	c.queued = true
	if r.machine.Data.Vacant() {
		r.BeforeClearing(func() { r.host.Background(urgency, c.start) })
	} else {
		r.host.Background(urgency, c.start)
	}
}

// vacate clears a range in which all is garbage, without visiting its keys. The
// collection that follows finds nothing, and puts the sizes right.
func (c *collector) vacate() error {
	r := c.replica
	if !r.gate.State().HasData() || !r.machine.Data.Vacant() {
		return nil
	}
	b := r.env.Engine.NewBatch()
	if err := b.Clear(r.machine.Span()); err != nil {
		return err
	}
	r.machine.Save(b, r.host.Scratch(), r.raft.Applied()) // with the threshold that allows it
	return b.Commit()
}

func (c *collector) start() storeenv.Job {
	r := c.replica
	if err := c.vacate(); err != nil {
		r.host.Fail(err)
		return nil
	}
	data, ok := r.pinBy(r.env.Engine.PinForScan, keys.Span{})
	if !ok {
		c.queued = false
		return nil
	}
	d := &r.machine.Data
	r.machine.Counting, d.SizeStale = d.SizeStale, false
	options := d.Thresholds()
	options.MaxKeys = storeenv.StepKeys
	return &gcJob{View: data.Linger(), replica: r, track: r.machine.Track, epoch: r.View().Epoch, began: r.host.Now(), before: *d, options: options}
}

type gcJob struct {
	*mvcc.View
	replica *Replica
	options mvcc.GCOptions
	// These are as they were when the data was pinned.
	epoch  uint64
	track  *mvcc.Track
	began  time.Duration
	before eval.State
}

func (j *gcJob) Step() (bool, error) {
	r := j.replica
	garbage, done, err := j.FindGarbage(j.options)
	if err != nil {
		return true, err
	}
	current, err := r.gate.WhileUnchanged(j.epoch, func() error { return r.env.Engine.Collect(garbage, j.track) })
	if err != nil || current && !done {
		return err != nil, err
	}
	tally := j.Tally()
	r.host.Post(func() { r.gc.finish(j, tally) })
	return true, nil
}

// finish takes the collection's counts, plus whatever was written meanwhile.
func (c *collector) finish(j *gcJob, tally mvcc.Tally) {
	r := c.replica
	d := &r.machine.Data
	counting := r.machine.Counting
	c.queued, r.machine.Counting = false, false
	if r.View().Epoch != j.epoch {
		d.SizeStale = d.SizeStale || counting
		c.consider()
		return
	}
	d.Recount(tally, &j.before)
	c.recountAt = r.host.Now() + min(recountShare*(r.host.Now()-j.began), longestRecountPause)
	if d.LateTombstones == j.before.LateTombstones { // or the pass did not see all that it would drop (R31)
		d.Tombstones, c.collectedTo = d.Tombstones.DropThrough(j.options.GCThreshold), j.options.GCThreshold
	}

	b := r.env.Engine.NewBatch()
	r.machine.SaveCollected(b, r.host.Scratch(), r.raft.Applied())
	if err := b.Commit(); err != nil {
		r.host.Fail(err)
		return
	}
	r.publish()
	r.meter.Weigh(r.host.Now(), d.LiveBytes, r.env.Settings())
	c.consider()
	if r.raft.Serving() {
		r.leading.ReconcileNow()
	}
}
