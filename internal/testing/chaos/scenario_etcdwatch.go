package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/testing/checker"
)

// etcdWatchScript has etcd's client watch a storm, and resume by itself. The history outlasts the storm, so no watch may end.
func etcdWatchScript(full bool) Script {
	duration := sized(full, 90*time.Second, 0)
	names := sized(full, []string{"kill", "kill-all", "flap", "stop", "pause", "wipe", "restore", "partition", "mute", "deafen"}, []string{"kill-all", "stop", "partition"})
	demands := checker.Demands{Successes: map[string]int{"go put": 2, "etcd put": 2}, Counters: map[string]int64{splits: 1}}
	return Script{nodes: sized(full, 5, 3), settings: override(StormSettings, []string{"history.keep=1h"}), demands: demands, play: func(r *run) error {
		ctx, cancel := context.WithCancel(r.ctx)
		defer cancel()
		var copies []*watchedCopy
		var watching errgroup.Group
		var last atomic.Int64
		for i := range lanes + 2 { // the last two watch everything
			c, err := clientv3.New(clientv3.Config{Endpoints: r.endpoints, TLS: r.secure, Logger: zap.NewNop()})
			if err != nil {
				return err
			}
			defer c.Close()
			w := &watchedCopy{c: c, prefix: sized(i < lanes, fmt.Sprintf("%s%d/", r.prefix, i), r.prefix)}
			responses := c.Watch(ctx, w.prefix, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithProgressNotify(), clientv3.WithFragment())
			watching.Go(func() error { return w.follow(responses, &last) })
			r.repeat(time.Second/2, func() { c.RequestProgress(ctx) })
			copies = append(copies, w)
		}
		r.startWorkload()
		r.startReshaping()
		if err := errors.Join(r.dealNamed(names, duration), r.heal()); err != nil {
			return err
		}
		ops := r.since(0)
		last.Store(latestAnswer(ops))
		defer time.AfterFunc(settleLimit, cancel).Stop()
		if err := watching.Wait(); err != nil {
			return err
		}
		r.measure("a watch of everything got %d revisions", len(copies[lanes].revisions))
		return inParallel(len(copies), len(copies), func(i int) error { return copies[i].judge(r.ctx, ops) })
	}}
}

// A watchedCopy is what one watch of a prefix has got. The prefix was empty when it began.
type watchedCopy struct {
	c         *clientv3.Client
	prefix    string
	revisions [][]*clientv3.Event
}

// follow takes responses through a revision, once that is set, and checks their order.
func (w *watchedCopy) follow(responses clientv3.WatchChan, last *atomic.Int64) error {
	var through int64
	for resp := range responses {
		if err := resp.Err(); err != nil {
			return fmt.Errorf("the watch of %s ended: %w", w.prefix, err)
		}
		at := resp.Header.Revision
		if at < through || at == through && len(resp.Events) > 0 {
			return fmt.Errorf("the watch of %s got %d events at %d, after %d", w.prefix, len(resp.Events), at, through)
		}
		for _, e := range resp.Events {
			if e.Kv.ModRevision != at {
				return fmt.Errorf("a response at %d has an event at %d", at, e.Kv.ModRevision)
			}
		}
		if through = at; len(resp.Events) > 0 {
			w.revisions = append(w.revisions, resp.Events)
		}
		if end := last.Load(); end != 0 && through >= end {
			return nil
		}
	}
	return fmt.Errorf("the watch of %s got only to %d of %d", w.prefix, through, last.Load())
}

// judge replays the events. Each must follow on its key's last, the copy must equal reads at its revisions, and no acknowledged put may be missing.
func (w *watchedCopy) judge(ctx context.Context, ops []*checker.Op) error {
	state, seen := map[string]*mvccpb.KeyValue{}, map[fedVersion]bool{}
	for i, events := range w.revisions {
		at := events[0].Kv.ModRevision
		for _, e := range events {
			key := string(e.Kv.Key)
			old := state[key]
			if !proto.Equal(e.PrevKv, old) || e.Type == mvccpb.DELETE && old == nil || e.Type == mvccpb.PUT && e.Kv.Version <= old.GetVersion() {
				return fmt.Errorf("the %v of %s at %d follows the version at %d, but the watch last had the one at %d", e.Type, key, at, e.PrevKv.GetModRevision(), old.GetModRevision())
			}
			if state[key], seen[fedVersion{key, at}] = e.Kv, true; e.Type == mvccpb.DELETE {
				delete(state, key)
			}
		}
		if left := len(w.revisions) - 1 - i; left%(len(w.revisions)/20+1) == 0 {
			if err := w.compare(ctx, state, at); err != nil {
				return err
			}
		}
	}
	return missedPut(ops, w.prefix, seen)
}

func (w *watchedCopy) compare(ctx context.Context, state map[string]*mvccpb.KeyValue, at int64) error {
	var read *clientv3.GetResponse
	if err := await(ctx, settleLimit, func(ctx context.Context) (err error) {
		read, err = w.c.Get(ctx, w.prefix, clientv3.WithPrefix(), clientv3.WithRev(at))
		return err
	}); err != nil {
		return err
	}
	for _, kv := range read.Kvs {
		if got := state[string(kv.Key)]; !proto.Equal(got, kv) {
			return fmt.Errorf("at %d, %s has the version of %d, and its watch the one of %d", at, kv.Key, kv.ModRevision, got.GetModRevision())
		}
	}
	return expect(len(read.Kvs) == len(state), "at %d, %s has %d keys, and its watch %d", at, w.prefix, len(read.Kvs), len(state))
}
