package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/archive"
	"github.com/seamkv/seam/internal/storage/backup"
)

// archiveScript has two archivers, which are cut short at random, empty a prefix that writers keep filling and overwriting.
// A feed sees what each archival deleted, and the archive must have just that version. It reads only at the end, so a cursor must have kept all that history.
func archiveScript(full bool) Script {
	duration := sized(full, 90*time.Second, 10*time.Second)
	names := sized(full, []string{"kill", "kill-majority", "kill-all", "flap", "stop", "pause", "wipe", "partition", "mute", "deafen"}, []string{"kill", "pause"})
	return Script{nodes: 4, settings: StormSettings, play: func(r *run) error {
		c, err := r.dialInternal()
		if err != nil {
			return err
		}
		defer c.Close()
		a := &archival{r: r, c: c, prefix: "archived/" + r.prefix, place: backup.InMemory()}
		span := keys.Prefix([]byte(a.prefix))
		cursor, err := c.CreateCursor(r.ctx, "archive", span.Start, span.End, time.Hour)
		if a.began = cursor.Timestamp; err != nil {
			return err
		}
		storm, calm := context.WithCancel(r.ctx)
		defer calm()
		var workers errgroup.Group
		for i := range uint64(4) {
			workers.Go(func() error { return a.write(storm, i) })
		}
		for i := range uint64(2) {
			workers.Go(func() error { return a.archive(storm, i) })
		}
		r.startWorkload()
		r.startReshaping()
		err = errors.Join(r.dealNamed(names, duration), r.heal())
		if calm(); errors.Join(err, workers.Wait()) != nil {
			return errors.Join(err, workers.Wait())
		}
		return a.judge()
	}}
}

// dialInternal returns a client of its own, with the calls that only Seam's commands have.
func (r *run) dialInternal() (*client.Client, error) {
	return client.New(client.Config{Endpoints: r.endpoints, TLS: r.secure, Insecure: r.secure == nil})
}

type archival struct {
	r      *run
	c      *client.Client
	prefix string
	place  backup.Bucket
	began  int64
	// acknowledged has the timestamp of each key's last such put.
	acknowledged   sync.Map
	finished, cuts atomic.Int64
}

// Only the keys that end so are deleted by their writers.
const doomed = "/doomed"

func (a *archival) write(ctx context.Context, writer uint64) error {
	random := a.r.random(40 + writer)
	for i := 0; sleep(ctx, 2*time.Millisecond) == nil; i++ {
		key := fmt.Sprintf("%s%04d/%d", a.prefix, random.IntN(2000), writer)
		if i%20 == 0 {
			key += doomed
		}
		put, err := a.c.Put(ctx, []byte(key), fmt.Appendf(nil, "%d %0100d", writer, i))
		if i%20 == 0 {
			_, _ = a.c.Delete(ctx, []byte(key)) // or it is archived
		} else if err == nil {
			a.acknowledged.Store(key, put.Timestamp)
		}
	}
	return nil
}

func (a *archival) run(ctx context.Context) (archive.Result, error) {
	return archive.Run{Client: a.c, Place: a.place, Prefix: []byte(a.prefix), PartBytes: 16 << 10}.Do(ctx)
}

func (a *archival) archive(ctx context.Context, archiver uint64) error {
	for random := a.r.random(50 + archiver); sleep(ctx, time.Duration(random.IntN(1000))*time.Millisecond) == nil; {
		brief, cancel := context.WithTimeout(ctx, time.Millisecond<<random.IntN(13))
		_, err := a.run(brief)
		switch cut := brief.Err() != nil; {
		case err == nil:
			a.finished.Add(1)
		case cut || client.IsRetryable(err) || errors.Is(err, client.ErrUnknownOutcome):
			a.cuts.Add(1)
		default:
			cancel()
			return fmt.Errorf("an archival: %w", err)
		}
		cancel()
	}
	return nil
}

func (a *archival) judge() error {
	ctx, cancel := context.WithTimeout(a.r.ctx, settleLimit)
	defer cancel()
	var last archive.Result
	if err := await(ctx, settleLimit, func(ctx context.Context) (err error) {
		last, err = a.run(ctx)
		return cmp.Or(err, expect(last.Keys == 0, "the prefix still had %d keys", last.Keys))
	}); err != nil {
		return err
	}
	saved, latest := map[fedVersion]string{}, map[string]int64{}
	if err := archive.Read(ctx, a.place, []byte(a.prefix), func(item client.Item) error {
		key, before := string(item.Key), latest[string(item.Key)]
		saved[fedVersion{key, item.Modified}], latest[key] = string(item.Value), item.Modified
		return expect(item.Created > before, "the archive has %s twice in one life", key)
	}); err != nil {
		return err
	}
	for key, at := range a.acknowledged.Range {
		if latest[key.(string)] < at.(int64) {
			return fmt.Errorf("the put of %s at %d is neither in the cluster nor in the archive", key, at)
		}
	}
	span, marked := keys.Prefix([]byte(a.prefix)), 0
	for batch, err := range a.c.Watch(ctx, span.Start, span.End, client.WatchOptions{After: a.began, Previous: true}) {
		for _, change := range batch.Changes {
			switch key := string(change.Key); {
			case change.Archived:
				marked++
				err = cmp.Or(err, expect(saved[fedVersion{key, change.Previous.Modified}] == string(change.Previous.Value), "the version of %s at %d was deleted, and not saved", key, change.Previous.Modified))
			case change.Deleted:
				err = cmp.Or(err, expect(strings.HasSuffix(key, doomed), "the deletion of %s at %d is not marked as archival", key, change.Modified))
			}
		}
		if err != nil {
			return err
		} else if batch.Checkpoint >= last.Timestamp {
			break
		}
	}
	a.r.measure("%d archivals finished and %d were cut short; they deleted %d keys, and saved %d", a.finished.Load(), a.cuts.Load(), marked, len(saved))
	return expect(marked > 0, "nothing was archived")
}
