package backupapi

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	beatEvery = 800 * time.Millisecond
	// retryAfter follows a round that has failed.
	retryAfter = time.Second
	maxError   = 300
	// A job that does not follow waits so long for a place that is away.
	awayPatience = 5 * time.Minute
	// So many nodes try a place that fails, before such a job ends. Each then leaves the job to the others for turnTakes apiece.
	mostTurns, turnTakes = 5, 2 * time.Second
)

var errDeposed = errors.New("the job has ended, or needs another owner")

// An owner runs the rounds that its job's record names, and writes what becomes of them there.
type owner struct {
	*Service
	to    string
	epoch uint64
	// rounds are running, or have ended and are yet to be recorded.
	rounds map[backup.Name]*round
	ended  chan struct{}
	audit  auditTrail
	chain  chainWatch
	homes  atomic.Pointer[[]*seampb.Home]
	// replaced is nil until it has seen whether the place has that mark.
	replaced atomic.Pointer[bool]
}

// own takes a job, unless its record has changed since it was seen, and returns once it has nothing more to do.
func (s *Service) own(ctx context.Context, seen *seampb.BackupJob) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	o := &owner{Service: s, to: seen.To, epoch: rand.Uint64() | 1, rounds: map[backup.Name]*round{}, ended: make(chan struct{}, 1)}
	o.homes.Store(&[]*seampb.Home{s.identify().Home})
	go o.watchHomes(ctx)
	go o.watchForSuccessor(ctx)
	for ctx.Err() == nil {
		switch j, err := o.beat(ctx, seen); {
		case errors.Is(err, errDeposed), err == nil && !j.Active():
			return
		case err == nil && j.Owner == "":
			o.standAside(ctx)
			return
		case err == nil:
			o.follow(ctx, j)
		}
		select {
		case <-ctx.Done():
		case <-o.ended:
		case <-time.After(beatEvery):
		}
	}
}

// standAside keeps the node from the job that it has given up, until the others have had their turns.
func (o *owner) standAside(ctx context.Context) {
	for _, r := range o.rounds {
		r.cancel()
	}
	sleep.For(ctx, time.Duration(o.turns())*turnTakes)
}

// turns is how many nodes could try a place.
func (s *Service) turns() uint32 { return uint32(min(1+len(s.others()), mostTurns)) }

// beat changes the record once. Whatever it does there it may do again, since an update that gets no answer may have been made.
func (o *owner) beat(ctx context.Context, seen *seampb.BackupJob) (j *seampb.BackupJob, _ error) {
	st, err := o.cfg.Store()
	if err != nil {
		return nil, err
	}
	beat, reports := rand.Uint64(), map[backup.Name]report{}
	for name, r := range o.rounds {
		rep := r.report(time.Now())
		rep.turns, rep.awaited = o.turns(), r.awaited
		reports[name] = rep
	}
	err = o.cfg.System.Update(ctx, func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		now, sure := st.Time()
		switch j = c.Backup(o.to); {
		case j.GetBeat() == beat:
			return nil, nil
		case j == nil || !j.Active() || j.Epoch != o.epoch && (j.Epoch != seen.Epoch || j.Beat != seen.Beat):
			return nil, errDeposed
		case !sure:
			return nil, errors.New("the node is unsure of the time")
		case j.Epoch != o.epoch && j.Owner != "":
			j.Takeovers++
		}
		j.Owner, j.Epoch, j.Beat = o.cfg.Addr, o.epoch, beat
		settle(j, *o.homes.Load()...)
		if replaced := o.replaced.Load(); replaced != nil {
			j.Replaced = *replaced
		}
		for _, r := range j.Rounds() {
			if rep, ok := reports[nameOf(j, r)]; ok {
				rep.record(j, r, now)
			}
		}
		if j.Active() {
			c.Schedule(j, now)
		} else {
			j.Homes = nil
		}
		author, err := noteAuthor(c, j)
		if err != nil {
			return nil, err
		}
		earlier, err := saveEarlier(c)
		if err != nil {
			return nil, err
		}
		puts, err := c.PutBackup(j, now)
		return slices.Concat(puts, author, earlier), err
	})
	if err != nil {
		return nil, err
	}
	for name, rep := range reports {
		if errors.Is(rep.err, errStalled) && j.Owner != "" { // its round cannot be ended
			return nil, errDeposed
		} else if rep.ended {
			delete(o.rounds, name)
		}
	}
	return j, nil
}

func nameOf(j *seampb.BackupJob, r *seampb.BackupRound) backup.Name {
	if r == j.Full {
		return backup.Name{Timestamp: r.Timestamp}
	}
	return backup.Name{Since: j.Reached(), Timestamp: r.Timestamp}
}

// follow starts the rounds that the record names, and stops any others.
func (o *owner) follow(ctx context.Context, j *seampb.BackupJob) {
	named := map[backup.Name]*round{}
	for _, recorded := range j.Rounds() {
		name := nameOf(j, recorded)
		if named[name] = o.rounds[name]; named[name] == nil || !named[name].encryption.EqualVT(j.Encryption) {
			named[name] = o.start(ctx, name, j)
		}
	}
	for name, r := range o.rounds {
		if named[name] != r {
			r.cancel()
		}
	}
	o.rounds = named
}

func (o *owner) start(ctx context.Context, name backup.Name, j *seampb.BackupJob) *round {
	owning := ctx
	ctx, cancel := context.WithCancel(ctx)
	r := &round{
		Service: o.Service, to: o.to, encryption: j.Encryption, name: name, epoch: o.epoch, restsOn: []string{backup.Name{Timestamp: j.LatestFull}.File(), j.Parent}, from: j.LatestFull, latest: j.Latest,
		latestFull: j.LatestFull, mount: j.Mount, troubled: j.Error != "",
		awaited: j.Latest < j.Wanted, following: j.Follow, unproven: !j.Follow || j.LatestFull == 0, chain: &o.chain, audit: &o.audit, cancel: cancel, movedAt: time.Now(), busy: map[string]int{},
	}
	if name.Full() {
		r.from = name.Timestamp
	} else if j.Ahead != 0 {
		r.behind = j.Since
	}
	go func() { // nothing waits for it, as its place may hang
		defer cancel()
		err := classify(r.run(ctx))
		if err != nil && ctx.Err() == nil {
			o.cfg.Logger.Warn("a backup has failed", "to", o.to, "err", status.Convert(err).Message())
			sleep.For(ctx, retryAfter)
		} else if err == nil && name.Full() {
			o.cfg.Logger.Info("wrote a full backup", "to", o.to, "timestamp", name.Timestamp)
		}
		r.end(err)
		select {
		case o.ended <- struct{}{}:
		default:
		}
		if err == nil && r.following && !name.Full() {
			r.patrol(owning)
		}
	}()
	return r
}

// A report is how far a round has got.
type report struct {
	done, total uint32
	bytes       int64
	// reading is set while some node gets on with a long file, and awaited if the round checks all that a command needs.
	reading, awaited bool
	// passed is set if it has ended with no manifest, as nothing had changed.
	ended, passed bool
	err           error
	// holes are set if it has ended with a partial manifest.
	holes []keys.Span
	// mount is the place's, if it has ended with a manifest.
	mount string
	// turns is how many nodes could try the place.
	turns uint32
}

func (rep report) record(j *seampb.BackupJob, r *seampb.BackupRound, now int64) {
	if rep.err == nil && (rep.ended || rep.reading || rep.bytes > r.Bytes || rep.done > r.Done) {
		j.Progressed = now
	}
	if rep.ended && rep.err == nil {
		r.Bytes = rep.bytes
	} else if rep.total > 0 { // a try that only gets as far as an earlier one is no progress
		r.Done, r.Total, r.Bytes = max(r.Done, rep.done), max(r.Done, rep.total), max(r.Bytes, rep.bytes)
	}
	code := status.Code(rep.err)
	if text := status.Convert(rep.err).Message(); rep.err != nil && code != codes.OutOfRange {
		j.Error = strings.ToValidUTF8(text[:min(len(text), maxError)], "")
	}
	switch name := nameOf(j, r); {
	case !rep.ended:
	case rep.err == nil && len(rep.holes) > 0:
		system.GoAhead(j, rep.holes)
	case rep.err == nil && rep.passed:
		j.Pass()
	case rep.err == nil && !rep.awaited && j.Latest < j.Wanted && j.Wanted <= name.Timestamp:
		// It would answer a command that came while it ran, so it runs again.
	case rep.err == nil:
		j.Finish(r, name.File())
		j.Mount = rep.mount
	case code == codes.OutOfRange && r == j.Full:
		j.Full = nil
	case code == codes.OutOfRange:
		j.BreakChain()
		j.Full = nil // or the next changes would fork from its time
	case code == codes.DataLoss:
		j.BreakChain()
		j.Latest, j.Full = 0, nil
	case code == codes.AlreadyExists: // no wait would help
		j.Failed, j.Follow = true, false
		if j.Changes = nil; r == j.Full {
			j.Full = nil
		}
	case errors.Is(rep.err, errStalled) && rep.turns > 1: // another node may reach the place
		j.Owner = ""
	case code == codes.FailedPrecondition, code == codes.Aborted:
		rep.blamePlace(j, code == codes.Aborted, now)
	}
}

// blamePlace passes a job on, since the place may fail only on this node. Once enough nodes have tried, it may end the job.
func (rep report) blamePlace(j *seampb.BackupJob, mayPass bool, now int64) {
	switch {
	case j.Follow && (j.LatestFull != 0 || mayPass): // it outwaits any trouble, once it has shown that it can work at all
	case mayPass:
		j.Failed = now-j.Progressed > int64(awayPatience)
	default:
		j.Takeovers++
		j.Failed = j.Takeovers >= rep.turns
	}
	if j.Failed {
		j.Follow, j.Takeovers = false, 0
	} else if rep.turns > 1 {
		j.Owner = ""
	}
}
