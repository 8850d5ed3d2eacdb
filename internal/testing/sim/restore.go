package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

var (
	errInterrupted = errors.New("the command was interrupted")
	// errLoaded keeps the restore of a backup from opening its cluster, as that of a salvage does not.
	errLoaded = errors.New("all is loaded")
)

// unjudged is Do for a request that the oracle must not see, as it knows nothing of restored data.
func (c *Cluster) unjudged(request *seampb.Request, limit time.Duration, then func(*seampb.Response)) *Call {
	call := &Call{Request: request, c: c, then: then, began: c.now, deadline: c.now + limit}
	call.wanted = func() bool { return c.now < call.deadline }
	if c.clients.active++; request.Write != nil {
		c.clients.nonces++
		request.Write.Nonce, request.Write.Born = nonce(c.clients.nonces), c.Clock()
	}
	c.forgetDeadRoute(request.Key())
	call.attempt()
	return call
}

// asAdmin sends the requests of "seam restore" and its like. One that runs out of time ends the command.
func (c *Cluster) asAdmin() restore.Send {
	return func(_ context.Context, request *seampb.Request) (*seampb.Response, error) {
		request.Admin = true
		response := c.unjudged(request, progressLimit, nil).Wait()
		switch e := response.Error; {
		case e == nil:
			return response, nil
		case e.Code <= seampb.Error_UNKNOWN_OUTCOME:
			return nil, fmt.Errorf("%w: %s", errInterrupted, e.Message)
		default:
			return nil, errors.New(e.Message)
		}
	}
}

func noScratch() (backup.Scratch, error) { return nil, errors.ErrUnsupported }

// restoreFrom is one run of "seam restore".
func restoreFrom(bucket backup.Bucket, m *backup.Manifest, send restore.Send) error {
	image, err := backup.Find(context.Background(), bucket, m.Timestamp)
	if err == nil {
		image.WillScan(keys.Span{}, noScratch)
		_, err = restore.Run(context.Background(), restore.Config{Manifest: m, Send: send, Files: restore.Loader{Image: image, Backup: m.ID(), Send: send}})
	}
	return err
}

// restore loads the files into a new cluster while its nodes and the command fail, and opens it. The caller must check Err, and call Close.
func (s *salvaged) restore(nodes int) *Cluster {
	old := s.c.config
	c := New(Config{Seed: old.Seed + 1, Nodes: nodes, Workers: old.Workers, Settings: old.Settings, Keys: old.Keys, Transactions: old.Transactions, Pace: Calm})
	c.restoreInStorm(s.bucket, s.manifest, s.items())
	return c
}

// restoreInStorm requires that no application is served before the cluster is opened, and that it then holds just some items.
func (c *Cluster) restoreInStorm(bucket backup.Bucket, m *backup.Manifest, want map[string]*seampb.Item) {
	defer c.catch()
	const stormLasts, giveUpAfter = 15 * time.Second, 10 * time.Minute
	calmAt, loading, send := c.now+stormLasts, false, c.asAdmin()
	c.Pace = randomConfig(c.config.Seed).Pace
	c.disturb(func() bool { return c.now < calmAt })
	c.knock(func() bool { return calmAt > 0 }, &loading, "")
	err := errInterrupted
	for errors.Is(err, errInterrupted) && c.err == nil && c.now < calmAt+giveUpAfter {
		err = restoreFrom(bucket, m, func(ctx context.Context, request *seampb.Request) (*seampb.Response, error) {
			if request.RangeOp.GetRestore().GetPhase() == seampb.Restoration_OPEN {
				return nil, errLoaded
			}
			if loading = loading || request.Write != nil; c.now < calmAt && c.chance(0.02) {
				c.unjudged(request, time.Second, nil)
				return nil, errInterrupted
			}
			return send(ctx, request)
		})
	}
	calmAt = 0
	c.endFaults()
	if c.Settle(); err == nil || errors.Is(err, errLoaded) {
		err = send.Open(context.Background(), 1)
	}
	if err != nil {
		c.Failf("the restore failed: %w\n%s", err, c.Status())
	}
	c.requireItems(want)
	c.Settle()
}

// disturb has one node after another crash or pause.
func (c *Cluster) disturb(goOn func() bool) {
	c.After(c.between(time.Millisecond, 300*time.Millisecond), func() {
		if !goOn() {
			c.Pace = Calm
			return
		}
		n := pick(c, c.Nodes...)
		mend := n.Start
		switch c.rnd.IntN(4) {
		case 0:
			hold := n.Pause()
			mend = func() {
				if slices.Contains(n.holds, hold) {
					hold.Release()
				}
			}
		case 1:
			n.Crash(PowerLoss)
		default:
			n.Crash(Kill)
		}
		c.After(c.between(10*time.Millisecond, 4*time.Second), func() {
			mend()
			c.disturb(goOn)
		})
	})
}

// knock sends an application's requests to any node, and requires a refusal, for as long as loading is set.
func (c *Cluster) knock(goOn func() bool, loading *bool, putSuffix string) {
	if !goOn() {
		return
	}
	c.After(c.between(time.Millisecond, 100*time.Millisecond), func() { c.knock(goOn, loading, putSuffix) })
	if !*loading {
		return
	}
	key := []byte(pick(c, c.config.Keys...))
	request := pick(c, &seampb.Request{Read: &seampb.Read{Key: key}}, &seampb.Request{Write: &seampb.Write{Key: append(slices.Clip(key), putSuffix...), Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT}}},
		&seampb.Request{Read: &seampb.Read{Key: key, Mode: seampb.Read_RECENT, Shape: seampb.Read_SCAN}})
	c.unjudged(request, time.Second, func(response *seampb.Response) {
		// A follower that is behind may still show the empty cluster.
		if *loading && response.Error == nil && (request.Read.GetMode() != seampb.Read_RECENT || len(response.Items) > 0) {
			c.Failf("a closed cluster answered%s with%s", fields(request), fields(response))
		}
	})
}

// items reads every key, behind the oracle's back.
func (c *Cluster) items() map[string]*seampb.Item {
	got := map[string]*seampb.Item{}
	for key, more := []byte(nil), true; more && c.err == nil; more = len(key) > 0 {
		response := c.unjudged(&seampb.Request{Read: &seampb.Read{Key: key, Shape: seampb.Read_SCAN}}, progressLimit, nil).Wait()
		if key = response.Resume; response.Error != nil {
			c.Failf("the restored cluster cannot be read: %s\n%s", response.Error.Message, c.Status())
		}
		for _, item := range response.Items {
			got[string(item.Key)] = item
		}
	}
	return got
}

func (c *Cluster) requireItems(want map[string]*seampb.Item) {
	if got := c.items(); !maps.EqualFunc(got, want, (*seampb.Item).EqualVT) {
		for _, key := range slices.Sorted(maps.Keys(want)) {
			if !got[key].EqualVT(want[key]) {
				c.Failf("the restored cluster holds %v, and the files %v", got[key], want[key])
			}
			delete(got, key)
		}
		c.Failf("the restored cluster holds keys that the files lack: %v", got)
	}
}

// clearDoubt is "seam doubt clear", for all keys.
func (c *Cluster) clearDoubt() {
	if _, err := c.asAdmin().ClearDoubt(context.Background(), keys.Span{}); err != nil {
		c.Failf("clearing the doubt: %w", err)
	}
}
