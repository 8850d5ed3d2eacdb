// Package replay loads a cluster with callers that learn the fate and the timestamp of
// every write: by repeating it under its request ID, or from a receipt that it puts. So
// its judge needs no search. It runs the writes through a map in the order of their
// timestamps, and every field of every answer must be what the map says.
//
// It sees a cluster only through the Go client, the public API, the etcd API and the command line. Package chaos deals the faults.
package replay

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/checker"
)

// HistoryKeep and RequestKeep must be the cluster's history.keep and request.keep.
const (
	HistoryKeep = 4 * time.Second
	RequestKeep = 75 * time.Second
)

// Every key begins with Prefix. The entries are a part of them, and the accounts are not among those.
const (
	Prefix      = "replay/"
	EntryPrefix = Prefix + "d/"

	accountPrefix = Prefix + "a/"
	accountFormat = accountPrefix + "%02d"
	accountsEnd   = Prefix + "b"
	receiptPrefix = Prefix + "z/"
	keysEnd       = "replay0"
)

// The checks. docs/promises.md says what each covers.
const (
	checkWrite       checker.Check = "replay-write"
	checkRead        checker.Check = "replay-read"
	checkOrder       checker.Check = "replay-order"
	checkTimestamps  checker.Check = "replay-timestamps"
	checkSnapshot    checker.Check = "replay-snapshot"
	checkRevision    checker.Check = "replay-revision"
	checkOnce        checker.Check = "replay-once"
	checkFirstAnswer checker.Check = "replay-first-answer"
	checkStatus      checker.Check = "replay-status"
	checkStatement   checker.Check = "replay-statement"
	checkPin         checker.Check = "replay-pin"
	checkFuture      checker.Check = "replay-future"
	checkTooOld      checker.Check = "replay-too-old"
	checkError       checker.Check = "replay-error"
	checkAccess      checker.Check = "replay-access"
	checkDeadline    checker.Check = "replay-deadline"
	checkUndecided   checker.Check = "replay-undecided"
	checkSufficient  checker.Check = "replay-sufficient"
)

// callTimeout is the deadline of an ordinary call.
const callTimeout = 2 * time.Second

// Config says how to reach the cluster, and what to send.
type Config struct {
	Endpoints []string
	// TLS is for the clients that are made for one call, and die during it.
	TLS *tls.Config
	// Clients may use every key under Prefix, and Admin may use any other, and split and merge.
	Clients []*client.Client
	Admin   *client.Client
	// Intruder, if set, has a certificate for EntryPrefix alone.
	Intruder *client.Client
	// Node calls f with the gRPC connection and the URL of one of the Endpoints, unless it is another cluster's for now.
	Node func(endpoint int, f func(conn grpc.ClientConnInterface, url string))
	Web  http.RoundTripper
	// Pin, if set, runs "seam pin" with some arguments, and decodes its JSON.
	Pin func(ctx context.Context, answer any, args ...string) error

	Seed uint64
	// Began is the time from which the record counts.
	Began time.Time
	// OddKeys are prefixes of each other, full of zeros and ones, and some are of the greatest length.
	OddKeys bool
	// LargestValue bounds the rare large values, in bytes.
	LargestValue int
	// TimeMayJump says that the faults may move the cluster's time, or take its past away, as
	// wrong clocks on most machines do. One wrong clock may not.
	TimeMayJump bool
}

// A Recorder is the callers of one run, and what they have seen.
type Recorder struct {
	config        atomic.Pointer[Config]
	ctx           context.Context
	entries       []string
	streams       uint64
	serial        atomic.Int64
	stopped       atomic.Bool
	moving, moved atomic.Bool
	callers       sync.WaitGroup

	mu       sync.Mutex
	done     []*op
	named    []*op // answered, and open to repeats
	doubtful []*op // never answered: their receipts will tell
	// undecided were never answered either, and have no receipts.
	undecided []*op
	postings  []*posting
	// posted is what they had left when it was read back.
	posted   []row
	lastSeen map[string]row
	counts   map[string]int
	findings []checker.Finding
}

// A caller sends one request after another.
type caller struct {
	*Recorder
	*rand.Rand
	// focus, if set, is a write that has just been answered. Its keys may still be held.
	focus *op
	// pin, if set, gives its timestamp to all the reads of the past.
	pin *op
	// publicly makes its writes public ones.
	publicly bool
}

// Start sets the callers going.
func Start(ctx context.Context, cfg Config) *Recorder {
	r := &Recorder{ctx: ctx, entries: plainEntries(), lastSeen: map[string]row{}, counts: map[string]int{}}
	if r.config.Store(&cfg); cfg.OddKeys {
		r.entries = oddEntries(r.newCaller(0).Rand)
	}
	r.Resume(cfg)
	return r
}

// Resume sets the callers going after Stop, on a cluster that must hold all that they have written.
func (r *Recorder) Resume(cfg Config) {
	r.config.Store(&cfg)
	r.stopped.Store(false)
	for _, role := range []struct {
		callers int
		pause   time.Duration
		do      func(caller)
	}{
		{6, 40 * time.Millisecond, caller.writeOne},
		{10, 40 * time.Millisecond, caller.transact},
		{3, 60 * time.Millisecond, caller.etcdTransact},
		{6, 40 * time.Millisecond, caller.writePublicly},
		{1, 300 * time.Millisecond, caller.archive},
		{1, 50 * time.Millisecond, caller.askStatus},
		{2, 20 * time.Millisecond, caller.repeatOld},
		{1, 100 * time.Millisecond, caller.reuseID},
		{12, 30 * time.Millisecond, caller.read},
		{6, 30 * time.Millisecond, caller.etcdRead},
		{1, 50 * time.Millisecond, caller.etcdReadOn},
		{4, 30 * time.Millisecond, caller.readPublicly},
		{1, HistoryKeep / 2, caller.readAtAPin},
		{1, 50 * time.Millisecond, caller.intrude},
		{3, 250 * time.Millisecond, caller.reshape},
		{2, 100 * time.Millisecond, caller.post},
	} {
		for range role.callers {
			r.streams++
			c := r.newCaller(r.streams)
			r.callers.Go(func() {
				for !r.stopped.Load() && c.pause(2*role.pause) {
					role.do(c)
				}
			})
		}
	}
}

// Move lets the callers go on while their cluster is replaced, and repeat their unanswered writes in the new one.
// Meanwhile any error may come, but it must still say truly whether anything may have changed.
func (r *Recorder) Move(replace func() (Config, error)) error {
	r.moving.Store(true)
	r.moved.Store(true)
	cfg, err := replace()
	if err == nil {
		r.config.Store(&cfg)
		time.AfterFunc(2*callTimeout, func() { r.moving.Store(false) })
	}
	return err
}

func (r *Recorder) cfg() *Config { return r.config.Load() }

// Stop waits until each caller has learnt the fate of its last write. The faults must have ended.
func (r *Recorder) Stop() {
	r.stopped.Store(true)
	r.callers.Wait()
}

// Judge returns all that was wrong. It follows ReadBack.
func (r *Recorder) Judge() []checker.Finding {
	// A write that was never answered happened if its receipt is there, and at that timestamp.
	for _, o := range r.doubtful {
		if o.ts = r.lastSeen[o.receipt].modified; o.ts != 0 {
			o.how += ", never answered"
			r.keep(o)
		}
	}
	classes := []string{"write named", "commit named", "commit dated", "etcd txn", "repeat", "current scan", "at get", "recent get", "etcd range",
		"public batch", "public get", "public scan", "request status", "statement"}
	if r.cfg().Pin != nil {
		classes = append(classes, pinnedRead)
	}
	for _, class := range classes {
		if r.counts[class] == 0 {
			r.fail(checkSufficient, "no %s succeeded", class)
		}
	}
	return slices.Concat(r.findings, judge(r.done, r.undecided...), judgePostings(r.postings, r.posted))
}

// Summary counts the operations of each class that were judged.
func (r *Recorder) Summary() string {
	var classes []string
	for _, class := range slices.Sorted(maps.Keys(r.counts)) {
		classes = append(classes, fmt.Sprintf("%s %d", class, r.counts[class]))
	}
	return fmt.Sprintf("%d operations were replayed: %s", len(r.done), strings.Join(classes, "; "))
}

// Write writes a line for each operation that was judged, and for each write whose fate is unknown.
func (r *Recorder) Write(w io.Writer) error {
	lines := bufio.NewWriter(w)
	for _, o := range slices.Concat(r.done, r.undecided) {
		fmt.Fprintf(lines, "%v => %.700s\n", o, o.got)
	}
	return lines.Flush()
}

func (r *Recorder) newCaller(stream uint64) caller {
	return caller{Recorder: r, Rand: rand.New(rand.NewPCG(^r.cfg().Seed, stream))}
}

func (r *Recorder) now() time.Duration { return time.Since(r.cfg().Began) }

func (r *Recorder) newOp(kind kind, how string) *op {
	return &op{id: r.serial.Add(1), kind: kind, how: how, call: r.now()}
}

func (r *Recorder) fail(check checker.Check, format string, args ...any) {
	if check == checkError && r.moving.Load() {
		r.tally("refusal during the move")
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.findings = append(r.findings, checker.Finding{Check: check, What: fmt.Sprintf(format, args...)})
}

// giveUp fails the run for a write whose fate is unknown, and leaves the judge to allow for it.
func (r *Recorder) giveUp(o *op, err error) {
	r.fail(checkUndecided, "no answer in time: %v\n%v", o, err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.undecided = append(r.undecided, o)
}

func (r *Recorder) tally(class string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[class]++
}

// keep hands an operation whose timestamp is known to the judge.
func (r *Recorder) keep(o *op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[o.how]++
	r.done = append(r.done, o)
	if o.name != "" && o.answered && o.kind != piece {
		r.named = append(r.named, o)
	}
}

// within gives a call its deadline, and fails one that far outlasts it.
func (r *Recorder) within(timeout time.Duration, o *op, call func(context.Context)) {
	const grace = 10 * time.Second
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	id, how := o.id, o.how
	late := time.AfterFunc(timeout+grace, func() { r.fail(checkDeadline, "#%d %s is %v past its deadline", id, how, grace) })
	defer late.Stop()
	call(ctx)
}

func (c caller) client() *client.Client { return c.cfg().Clients[c.IntN(len(c.cfg().Clients))] }

func (c caller) upTo(d time.Duration) time.Duration { return time.Duration(c.Int64N(int64(d))) }

// pause waits for a random time, and reports whether the run goes on.
func (c caller) pause(longest time.Duration) bool {
	select {
	case <-time.After(c.upTo(longest)):
		return true
	case <-c.ctx.Done():
		return false
	}
}

// reshape splits, merges and moves leaders by hand. Any of it may be refused.
func (c caller) reshape() {
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	switch key, admin, n := c.anyKey(), c.cfg().Admin, c.IntN(10); {
	case n < 4:
		admin.Split(ctx, key)
	case n < 8:
		admin.Merge(ctx, key)
	default:
		if rg, err := admin.Describe(ctx, key); err == nil && len(rg.Replicas) > 0 {
			admin.TransferLeader(ctx, key, rg.Replicas[c.IntN(len(rg.Replicas))].Store)
		}
	}
}
