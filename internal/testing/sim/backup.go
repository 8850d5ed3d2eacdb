package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/storage/backup"
)

// FirstBackupSeed and the billion seeds after it have a backup follow their storms, and restore it.
const FirstBackupSeed = 17_000_000_000

const (
	backupPlace     = "/backup"
	judgedImages    = "times of a backup that were judged"
	restoredBackups = "backups that were restored"
)

// A follower plays the owner of a backup job, by the same rules for its record and its pin.
type follower struct {
	c      *Cluster
	bucket backup.Bucket
	files  int
}

var errCollected = errors.New("the history is gone")

// follow backs up until a time. The oracle judges what the files hold as it does scans.
func (f *follower) follow(w *workload, until time.Duration) {
	c := f.c
	for c.err == nil && c.now < until {
		c.RunFor(c.between(time.Millisecond, 300*time.Millisecond))
		if c.chance(0.05) { // for longer than history.keep
			c.RunFor(15 * time.Second)
		}
		j := f.update(func(state *system.Copy, j *seampb.BackupJob) {
			if j.Wanted = max(j.Wanted, c.Clock()); c.chance(0.1) {
				j.WantedFull = j.Latest
			}
			state.Schedule(j, c.Clock())
		})
		if j == nil || len(j.Rounds()) == 0 {
			continue
		}
		round := pick(c, j.Rounds()...)
		name := backup.Name{Since: j.Since, Timestamp: round.Timestamp}
		if round == j.Full {
			name.Since = 0
		}
		err := f.write(f.bucket, name)
		if err == nil {
			err = f.judge(w, name)
		}
		if err != nil && !errors.Is(err, errInterrupted) {
			c.Failf("the backup %v, whose job has its pin: %w", name, err)
		} else if err == nil {
			f.update(func(_ *system.Copy, now *seampb.BackupJob) {
				if now.EqualVT(j) {
					now.Finish(now.Rounds()[slices.Index(j.Rounds(), round)], name.File())
				}
			})
		}
	}
}

// update returns nil unless it sees that the change is made.
func (f *follower) update(change func(*system.Copy, *seampb.BackupJob)) *seampb.BackupJob {
	ask := func(update *seampb.SystemUpdate) (state *system.Copy) {
		f.c.askSystem(&seampb.SystemOp{Update: update, Prefixes: []string{""}}, func(records system.Records, ok bool) {
			if ok {
				state, _ = system.Decode(records)
			}
		}).Wait()
		return state
	}
	state := ask(nil)
	if state == nil {
		return nil
	}
	j := state.Backup(backupPlace)
	if j == nil {
		j = &seampb.BackupJob{To: backupPlace}
	}
	change(state, j)
	j.Beat, j.Pin, j.Progressed = f.c.rnd.Uint64(), int64(time.Hour), f.c.Clock()
	puts, _ := state.PutBackup(j, j.Progressed) // there is room for one
	if state = ask(&seampb.SystemUpdate{Puts: puts}); state == nil || !state.Backup(backupPlace).EqualVT(j) {
		return nil
	}
	return j
}

// write goes on from what earlier attempts have left, in small pages and files.
func (f *follower) write(b backup.Bucket, name backup.Name) error {
	c, ctx := f.c, context.Background()
	copier := backup.Copy{Name: name, Read: f.read, Enough: func(*seampb.Changes) bool { return c.chance(0.2) }}
	if err := backup.Claim(ctx, b, "old"); err != nil {
		return err
	}
	spans, err := backup.Copied(ctx, b, name)
	for _, gap := range backup.Gaps(spans) {
		for more := err == nil; more; more = !bytes.Equal(gap.Start, gap.End) {
			f.files++
			written, err := copier.To(ctx, b, gap, fmt.Sprint(f.files))
			if err != nil {
				return err
			}
			spans, gap.Start = append(spans, written...), written[len(written)-1].End
		}
	}
	if _, missing := b.Size(ctx, name.File()); err == nil && missing != nil {
		err = backup.WriteManifest(ctx, b, &backup.Manifest{Cluster: "old", Since: name.Since, Timestamp: name.Timestamp, Spans: spans})
	}
	return err
}

func (f *follower) read(_ context.Context, read *seampb.Read) (*seampb.Changes, error) {
	read.MaxBytes = pick[uint32](f.c, 200, 2000, 0, 0)
	switch response := f.c.unjudged(&seampb.Request{Read: read}, 3*time.Second, nil).Wait(); {
	case response.Error == nil:
		return response.Changes, nil
	case response.Error.Code == seampb.Error_TOO_OLD:
		return nil, errCollected
	}
	return nil, errInterrupted
}

// judge takes some times that a manifest has added. Those of commits, and just before them, are the hard ones.
func (f *follower) judge(w *workload, name backup.Name) error {
	c, times := f.c, []int64{name.Timestamp}
	for _, moment := range w.moments[max(len(w.moments)-100, 0):] {
		if at := moment - c.rnd.Int64N(2); !name.Full() && name.Since < at && at < name.Timestamp && c.chance(0.05) {
			times = append(times, at)
		}
	}
	for _, at := range times {
		image, err := imageIn(f.bucket, at)
		if err != nil {
			return err
		}
		c.counts.note(judgedImages)
		read := c.history.BeginRead(&seampb.Read{Mode: seampb.Read_AT, Shape: seampb.Read_SCAN, Timestamp: at, Confirmed: true})
		if err := read.Answered(&seampb.Response{Timestamp: at, Items: image.items, Count: uint64(len(image.items)), Whole: true}, "the backup"); err != nil {
			return err
		}
	}
	if name.Full() || c.chance(0.5) {
		return nil
	}
	// The oracle knows no records. But one that was stored after a backup had passed would show in a later copy.
	again := backup.InMemory()
	if err := f.write(again, backup.Name{Timestamp: name.Since}); err != nil {
		return err
	}
	first, errFirst := imageIn(f.bucket, name.Since)
	later, errLater := imageIn(again, name.Since)
	if err := errors.Join(errFirst, errLater); err != nil || maps.Equal(first.records, later.records) {
		return err
	}
	return fmt.Errorf("at %d the files have the records %v, and the cluster has %v", name.Since, first.records, later.records)
}

// backedUp is what some files hold for one time.
type backedUp struct {
	outline *backup.Manifest
	items   []*seampb.Item
	// records has when each request committed.
	records map[string]int64
}

func imageIn(b backup.Bucket, at int64) (backedUp, error) {
	found, err := backup.Find(context.Background(), b, at)
	if err != nil {
		return backedUp{}, err
	}
	im := backedUp{outline: found.Outline(), records: map[string]int64{}}
	err = found.Scan(context.Background(), keys.Span{}, func(chunk *backup.Chunk) error {
		im.items = append(im.items, chunk.Versions...)
		for _, r := range chunk.Records {
			if r.Committed != 0 {
				im.records[fmt.Sprintf("%s %x", r.Key, r.Id)] = r.Committed
			}
		}
		return nil
	})
	return im, err
}

// restore loads some time of the backup into a new cluster, in a storm.
func (f *follower) restore() {
	c := f.c
	timeline, err := backup.ReadTimeline(context.Background(), f.bucket)
	if err != nil {
		return // the storms left no time for a backup
	}
	s := pick(c, timeline.Stretches()...)
	im, err := imageIn(f.bucket, s.From+c.rnd.Int64N(s.To-s.From+1))
	if err != nil {
		c.Failf("%w", err)
		return
	}
	want, old := map[string]*seampb.Item{}, c.config
	for _, item := range im.items {
		want[string(item.Key)] = item
	}
	restored := New(Config{Seed: old.Seed + 1, Nodes: pick(c, 1, 3, 4), Workers: old.Workers, Settings: old.Settings, Keys: old.Keys, Transactions: old.Transactions, Pace: Calm})
	restored.restoreInStorm(f.bucket, im.outline, want)
	if restored.Close(); restored.Err() != nil {
		c.Failf("in the restored cluster, %w", restored.Err())
	}
	c.counts.note(restoredBackups)
}
