package backupapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/client/idle"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	tasksPerNode = 2
	// A task takes many ranges, so that there are few files. Changes are few enough to be read from other nodes.
	rangesPerTask, leastTasks = 256, 16
	// A full backup's tasks are smaller, so that they end together.
	fullTasksPerNode = 16
	// nodesPerTask are asked in turn, before the round fails.
	nodesPerTask = 3
	// Reading for longCopy is progress for the job. Any try reads for less, even if its file then fails.
	longCopy = time.Minute
)

// A round writes one manifest. The files in the place are its checkpoint.
type round struct {
	*Service
	to   string
	name backup.Name
	// encryption is the job's. If that changes, the round begins again.
	encryption *seampb.Encryption
	// epoch is its owner's, and never 0.
	epoch uint64
	// restsOn has the first and the last of the manifests that changes are added to.
	restsOn []string
	// from is the time of the full backup that the round is, or rests on. The next three are the job's.
	from, latest, latestFull int64
	mount                    string
	// troubled is set if the job's last try has failed.
	troubled bool
	// accepted is the time of the newest manifest that a look has found to be the cluster's.
	accepted int64
	// behind is where its job's last whole manifest ends, if partials lie between that and the round. Otherwise it is 0.
	behind   int64
	partials []backup.Name
	// completing is the round that fills in one of those.
	completing atomic.Pointer[round]
	// awaited is set if a command waits for the round, and following if its job follows.
	awaited, following bool
	// unproven is set unless the job follows and has written a full backup. It may then claim an empty place that other nodes see too.
	unproven bool
	chain    *chainWatch
	audit    *auditTrail
	cancel   func()
	bucket   backup.Bucket
	// idleRuns have no changes for the round, and are not read (R70).
	idleRuns       idle.Runs
	idleThresholds idle.Thresholds

	mu    sync.Mutex
	state report
	spans []*backup.Span
	// movedAt is when it began, or last got on. readAt is when a node last said that it was getting on with a long copy.
	movedAt, readAt time.Time
	// busy counts the calls that each node has yet to answer.
	busy map[string]int
}

// errStalled ends a round whose place hangs, which no context can interrupt.
var errStalled = status.Error(codes.Unavailable, "it has written nothing for too long: the place or some range does not answer")

func (r *round) report(now time.Time) report {
	if rest := r.completing.Load(); rest != nil && rest.report(now).err == nil {
		r.moved()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.state.ended && now.Sub(r.movedAt) > tempoOf(r.name).stall {
		return report{ended: true, err: errStalled}
	}
	rep := r.state
	rep.reading = now.Sub(r.readAt) < 2*beatEvery
	return rep
}

func (r *round) moved() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.movedAt = time.Now()
}

func (r *round) end(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state.ended, r.state.err = true, err
}

func (r *round) add(spans []*backup.Span, done, total int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spans, r.state.done, r.state.total = append(r.spans, spans...), r.state.done+uint32(done), r.state.total+uint32(total)
	r.movedAt = time.Now()
	for _, s := range spans {
		r.state.bytes += s.PlainBytes()
	}
}

func (r *round) run(ctx context.Context) (err error) {
	if r.bucket, err = r.openFor(r.to, r.encryption); err != nil {
		return err
	}
	if err := r.listPartials(ctx); err != nil {
		return cmp.Or(r.checkPlace(ctx), err)
	} else if err := r.checkPlace(ctx); err != nil {
		return err
	}
	var copied []*backup.Span
	if tempoOf(r.name).long { // any other is sooner done again than looked for
		if copied, err = backup.Copied(ctx, r.bucket, r.name); err != nil {
			return err
		}
	}
	if err := r.copyWhatAnswers(ctx, copied); err != nil {
		return err
	} else if slices.ContainsFunc(r.spans, (*backup.Span).GetDoubtful) {
		return r.finishPartial(ctx)
	}
	return r.finish(ctx)
}

// readBounds has the ranges that need an entry in their logs get those side by side, and not in turn from the tasks.
func (r *round) readBounds(ctx context.Context, spans []keys.Span) error {
	return client.ReadBoundsOf(ctx, r.cfg.Cluster, r.name.Timestamp, spans...)
}

// closeIdle finds the keys that the round need not read.
func (r *round) closeIdle(ctx context.Context) {
	if !r.name.Full() {
		tally := client.CloseIdle(ctx, r.cfg.Cluster, keys.Span{}, r.name.Since, r.name.Timestamp)
		r.idleRuns, r.idleThresholds = tally.Runs(), tally.Thresholds
	}
}

// covered returns the round's spans, in order.
func (r *round) covered() []*backup.Span {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.SortedFunc(slices.Values(r.spans), func(a, b *backup.Span) int { return bytes.Compare(a.Start, b.Start) })
}

// unread returns the keys that the round has yet to read.
func (r *round) unread() (busy []keys.Span) {
	for _, gap := range backup.Gaps(r.covered()) {
		busy = append(busy, r.idleRuns.Rest(gap)...)
	}
	return busy
}

// copyAll has the keys written that the round's spans leave out.
func (r *round) copyAll(ctx context.Context) error {
	nodes := max(len(r.cfg.Nodes()), 1)
	tasks := r.divide(backup.Gaps(r.covered()), nodes)
	r.add(nil, 0, len(tasks))
	rand.Shuffle(len(tasks), func(i, j int) { tasks[i], tasks[j] = tasks[j], tasks[i] }) // neighbors share their nodes
	g, tasksCtx := errgroup.WithContext(ctx)
	g.SetLimit(tasksPerNode * nodes)
	for _, task := range tasks {
		g.Go(func() error { return r.copy(tasksCtx, task) })
	}
	return g.Wait()
}

// divide cuts spans at the bounds of ranges, as far as the node has heard of them. A full backup's task has ranges of one copyset.
func (r *round) divide(spans []keys.Span, nodes int) (tasks []keys.Span) {
	wanted := min(nodes, leastTasks)
	if r.name.Full() {
		wanted = nodes * fullTasksPerNode
	}
	for _, span := range spans {
		var routes []*seampb.Route
		for _, busy := range r.idleRuns.Rest(span) {
			routes = append(routes, r.cfg.Directory.Span(busy, 0)...)
		}
		each, first := min(1+len(routes)/wanted, rangesPerTask), 0
		for i, route := range routes {
			due := i-first >= each || r.name.Full() && !slices.Equal(storesOf(route), storesOf(routes[first]))
			if cut := route.Range.Start; due && span.Contains(cut) && !bytes.Equal(cut, span.Start) {
				tasks, span.Start, first = append(tasks, keys.Span{Start: span.Start, End: cut}), cut, i
			}
		}
		tasks = append(tasks, span)
	}
	return tasks
}

// storesOf returns a range's voters, in order.
func storesOf(route *seampb.Route) (stores []uint64) {
	for _, m := range route.GetRange().GetMembers() {
		if !m.Learner {
			stores = append(stores, m.Store)
		}
	}
	slices.Sort(stores)
	return stores
}

// copy has a span written, one file after another.
func (r *round) copy(ctx context.Context, span keys.Span) error {
	for ctx.Err() == nil {
		spans, err := r.copySome(ctx, span)
		if err != nil {
			return err
		}
		if span.Start = spans[len(spans)-1].End; bytes.Equal(span.Start, span.End) {
			r.add(spans, 1, 0)
			return nil
		}
		r.add(spans, 1, 1)
	}
	return ctx.Err()
}

// copySome asks another node whenever one has failed, or all that it has asked have stood still for a while.
func (r *round) copySome(ctx context.Context, span keys.Span) ([]*backup.Span, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		spans []*backup.Span
		err   error
	}
	answers, getsOn, asked := make(chan answer, nodesPerTask), make(chan struct{}, 1), map[string]bool{}
	var failures []error
	for tries, another := 0, true; len(failures) < nodesPerTask; {
		if another && tries < nodesPerTask {
			tries++
			go func(addr string) {
				defer r.release(addr)
				spans, err := r.ask(ctx, addr, span, getsOn)
				answers <- answer{spans, err}
			}(r.choose(span.Start, asked))
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-getsOn:
			another = false
		case <-time.After(tempoOf(r.name).hedge):
			another = true
		case a := <-answers:
			if a.err == nil {
				return a.spans, nil
			}
			failures, another = append(failures, a.err), true
		}
	}
	return nil, mostTelling(failures)
}

// mostTelling chooses among several nodes' failures.
func mostTelling(failures []error) error {
	weight := map[codes.Code]int{codes.FailedPrecondition: 1, codes.Aborted: 2, codes.OutOfRange: 3, codes.DataLoss: 4}
	return slices.MaxFunc(failures, func(a, b error) int { return cmp.Compare(weight[status.Code(a)], weight[status.Code(b)]) })
}

// ask has one node write a file, which this one must then see.
func (r *round) ask(ctx context.Context, addr string, span keys.Span, getsOn chan<- struct{}) ([]*backup.Span, error) {
	conn, err := r.cfg.Connect(addr)
	if err != nil {
		return nil, saidBy(addr, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copier, req := NewCopierClient(conn), &CopyRequest{
		Cluster: r.cfg.ClusterID(), To: r.to, Since: r.name.Since, Timestamp: r.name.Timestamp, Start: span.Start, End: span.End,
		Id: rand.Uint64(), Following: r.following, Claimed: true, Base: r.from, Idle: r.idleIn(span), Encryption: r.encryption,
	}
	go r.watch(ctx, copier, req.Id, getsOn)
	resp, err := copier.Copy(ctx, req)
	if err != nil {
		return nil, saidBy(addr, err)
	}
	if file := resp.Spans[0].File; file != "" {
		if _, err = r.bucket.Size(ctx, file); errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%s does not see the file that %s has written, so they do not share the place", r.cfg.Addr, addr)
		}
	}
	return resp.Spans, classify(err)
}

// watch tells of a copy that is getting on. A file ends only between keys, and one key may have gigabytes of changes.
func (r *round) watch(ctx context.Context, copier CopierClient, id uint64, getsOn chan<- struct{}) {
	for every, began := tempoOf(r.name).slice, time.Now(); sleep.For(ctx, every); {
		if resp, err := copier.Progress(ctx, &ProgressRequest{Id: id}); err != nil || resp.Idle >= int64(every) {
			continue
		}
		r.mu.Lock()
		if r.movedAt = time.Now(); time.Since(began) >= longCopy {
			r.readAt = r.movedAt
		}
		r.mu.Unlock()
		select {
		case getsOn <- struct{}{}:
		default:
		}
	}
}

func saidBy(addr string, err error) error {
	return status.Errorf(status.Code(err), "%s: %s", addr, status.Convert(err).Message())
}

// choose prefers a node that is live and has not been asked, then one with a replica of a key, and then the least busy.
func (r *round) choose(key []byte, asked map[string]bool) string {
	holders := storesOf(r.cfg.Directory.Lookup(key))
	nodes := append(r.cfg.Nodes(), &seampb.Address{Addr: r.cfg.Addr})
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	r.mu.Lock()
	defer r.mu.Unlock()
	cost := func(n *seampb.Address) int {
		const far, doubtful = 1 << 20, 1 << 21
		switch {
		case asked[n.Addr] || !n.Live:
			return doubtful + r.busy[n.Addr]
		case !slices.Contains(holders, n.Store):
			return far + r.busy[n.Addr]
		}
		return r.busy[n.Addr]
	}
	addr := slices.MinFunc(nodes, func(a, b *seampb.Address) int { return cmp.Compare(cost(a), cost(b)) }).Addr
	asked[addr] = true
	r.busy[addr]++
	return addr
}

func (r *round) release(addr string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.busy[addr]--
}

// notBackedUp are the system records that mean nothing to another cluster.
var notBackedUp = []string{system.AgesKey, system.BackupsKey, system.AuthorsKey, system.EarlierJobsKey, system.UsedKey, system.RestoredKey, system.StandbyKey, system.FollowedKey}

// finish writes the manifest, with the system records as they are now.
func (r *round) finish(ctx context.Context) error {
	if passed, err := r.pass(ctx); passed || err != nil {
		return err
	} else if err := r.checkPlace(ctx); err != nil { // it may have been emptied meanwhile
		return err
	} else if err := r.completePartials(ctx); err != nil {
		return err
	}
	c, err := r.cfg.System.Read(ctx, "")
	if err != nil {
		return err
	}
	r.noteWriting(c)
	existed, err := r.write(ctx, c)
	if err != nil {
		return err
	} else if err := r.lookAgain(ctx); err != nil {
		return err
	}
	return r.confirm(ctx, existed || r.behind != 0)
}

// write reports whether the manifest was there already. An earlier owner's holds the same data, if it is whole.
func (r *round) write(ctx context.Context, c *system.Copy) (existed bool, err error) {
	m := &backup.Manifest{Cluster: r.cfg.ClusterID(), Since: r.name.Since, Timestamp: r.name.Timestamp, Spans: r.spans}
	st, err := r.cfg.Store()
	if err != nil {
		return false, err
	}
	now, _ := st.Time()
	m.Lead = int64(backup.LeadOf(now, time.Now().UnixNano()))
	if m.RequestKeep, err = r.requestKeep(c); err != nil {
		return false, err
	}
	if err := r.sign(ctx, c, m); err != nil {
		return false, err
	}
	m.System = slices.DeleteFunc(backedUp(c), func(record *seampb.SystemRecord) bool { return !r.name.Full() && r.audit.has(record.Key) })
	err = backup.WriteManifest(ctx, r.bucket, m)
	existed = errors.Is(err, fs.ErrExist)
	if existed {
		m, err = backup.ReadHead(ctx, r.bucket, r.name)
	} else if err == nil && !r.name.Full() {
		r.audit.note(c.Records, m.Timestamp)
	}
	if existed && backup.Lost(err) { // which the check of the chain then finds
		return true, nil
	} else if err != nil {
		return false, err
	}
	return existed, r.writeReceipt(ctx, m, false)
}

// writeReceipt comes before the look for other writers, so that it is there even if the round has lost a race.
func (r *round) writeReceipt(ctx context.Context, m *backup.Manifest, partial bool) error {
	if r.cfg.Version() < version.Five || m.Author == 0 {
		return nil
	}
	return backup.WriteReceipt(ctx, r.bucket, m, partial)
}

// requestKeep is the node's under c, which may be newer than the store's copy.
func (r *round) requestKeep(c *system.Copy) (int64, error) {
	st, err := r.cfg.Store()
	if err != nil {
		return 0, err
	}
	own, err := settings.Parse(st.Settings().Given())
	return int64(own.Over(c.Settings).RequestKeep), err
}

// auditTrail is the entries that an owner's manifests of changes have had, and were late enough for. A standby drops any that is later than its round.
type auditTrail struct {
	mu   sync.Mutex
	keys map[string]bool
}

func (a *auditTrail) has(key string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.keys[key]
}

func (a *auditTrail) note(records system.Records, through int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.keys = map[string]bool{}
	for _, r := range records {
		a.keys[r.Key] = backup.AuditedBy(records, r, through)
	}
}
