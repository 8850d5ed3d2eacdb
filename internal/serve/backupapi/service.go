// Package backupapi is a node's part in "seam backup".
//
// A job is a record in the system keyspace, and package system says what it does next. One node owns it, and
// has the others write the files. The owner only spares them from doing the work twice: every file is true
// whoever wrote it, and a manifest's name says what it holds. So any node may take over a job whose record stands still (R42).
package backupapi

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/serve/systemapi"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

const (
	lookEvery = 100 * time.Millisecond
	// A job is taken over once its record has stood still for silence. That grows with each takeover that has led to no backup.
	silence, longestSilence = 2500 * time.Millisecond, 30 * time.Second
	// placeWithin bounds a call's wait for the place.
	placeWithin = time.Minute
)

// Config is what a Service works with.
type Config struct {
	Addr    string
	System  *systemapi.Service
	Cluster *client.Client
	// Store fails unless the store is running, and in a cluster.
	Store     func() (systemapi.Store, error)
	ClusterID func() string
	Version   func() version.Version
	// Folder returns the node's data folder, or nil, and whether that was a copy when the node started.
	Folder    func() (_ *seampb.Home, copied bool)
	Directory *directory.Table
	Nodes     func() []*seampb.Address
	Connect   func(addr string) (*grpc.ClientConn, error)
	Logger    *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	seampb.UnimplementedBackupsServer
	seampb.UnimplementedArchivesServer
	UnimplementedCopierServer

	cfg    Config
	pace   *rate.Limiter
	copied atomic.Uint64
	// owned has the places whose jobs the node owns, or is trying to.
	owned sync.Map
	// calls has a *calls for each place.
	calls sync.Map
	// copies has, for each that is under way, the time since which it has been idle, or nil.
	copies sync.Map
}

// New returns a service, whose Run must be called.
func New(cfg Config) *Service { return &Service{cfg: cfg, pace: rate.NewLimiter(0, paceBurst)} }

// A sighting is when a node first saw a job's latest beat.
type sighting struct {
	beat uint64
	at   time.Time
}

// next reports whether a node should take a job. One that finds itself the owner at first sight has been restarted, and
// does not wait: while nodes restart in turn, none may run for long enough to see the silence.
func (s sighting) next(j *seampb.BackupJob, self string, now time.Time) (_ sighting, vacant bool) {
	restarted := s.at.IsZero() && j.Owner == self
	if s.beat != j.Beat {
		s = sighting{j.Beat, now}
	}
	return s, j.Active() && (j.Owner == "" || restarted || now.Sub(s.at) >= min(silence*time.Duration(1+j.Takeovers), longestSilence))
}

// Run takes the jobs that have no owner, or a silent one, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var owners sync.WaitGroup
	defer owners.Wait()
	for seen := map[string]sighting{}; sleep.About(ctx, lookEvery); {
		st, err := s.cfg.Store()
		if err != nil {
			continue
		}
		before := seen
		seen = map[string]sighting{}
		for _, j := range st.System().Backups {
			var vacant bool
			if seen[j.To], vacant = before[j.To].next(j, s.cfg.Addr, time.Now()); !vacant {
				continue
			}
			if _, owned := s.owned.LoadOrStore(j.To, nil); !owned {
				owners.Go(func() {
					defer s.owned.Delete(j.To)
					if onCopies(j, s.survey(ctx)) {
						s.pause(ctx, j)
					} else {
						s.own(ctx, j)
					}
					s.cfg.System.Poll(ctx) // or it would try again by the same copy
				})
			}
		}
	}
}

func jobsIn(c *system.Copy, err error) (*seampb.BackupJobs, error) {
	if err != nil {
		return nil, err
	}
	return &seampb.BackupJobs{Jobs: seampb.WithoutKeys(c.Backups)}, nil
}

// ListBackups returns the jobs.
func (s *Service) ListBackups(ctx context.Context, _ *seampb.ListBackupsRequest) (*seampb.BackupJobs, error) {
	return jobsIn(s.cfg.System.Read(ctx, system.BackupsKey))
}

// StopBackup forgets a job. Its owner finds that out within a beat.
func (s *Service) StopBackup(ctx context.Context, req *seampb.StopBackupRequest) (*seampb.BackupJobs, error) {
	before, err := s.ListBackups(ctx, nil)
	if err != nil {
		return nil, err
	}
	to := req.To
	if before.To(to) == nil {
		to = cmp.Or(append(s.knownAs(ctx, to, before), to)...)
	}
	return jobsIn(s.cfg.System.Commit(ctx, req.Nonce, "backup stop", to, func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		if c.Backup(to) == nil {
			return nil, status.Errorf(codes.NotFound, `the cluster has no backup to %s: "seam status" lists them`, req.To)
		}
		earlier, err := saveEarlier(c)
		return append(c.DropBackup(to), earlier...), err
	}))
}

// StartBackup makes a job, or asks more of one.
func (s *Service) StartBackup(ctx context.Context, req *seampb.StartBackupRequest) (*seampb.BackupJobs, error) {
	st, err := s.cfg.Store()
	if req.To = req.Encryption.Unguard(req.To); err != nil {
		return nil, err
	} else if parsed, err := place.Parse(req.To); err != nil || parsed != req.To {
		return nil, status.Error(codes.InvalidArgument, "the place must be a folder's clean absolute path, or s3://BUCKET/PREFIX")
	} else if req.Pin < 0 || req.Pin > int64(system.MaxPinAge) {
		return nil, status.Errorf(codes.InvalidArgument, "a backup's pin lasts up to %.0fh, not %v", system.MaxPinAge.Hours(), time.Duration(req.Pin))
	}
	before, err := s.ListBackups(ctx, nil)
	if err != nil {
		return nil, err
	}
	encryption, err := s.encryptionFor(req, before.To(req.To))
	if err != nil {
		return nil, err
	}
	found, err := s.claim(ctx, req.To, encryption, before)
	if req.Encryption == nil { // the job's own may have changed by the time of the commit
		encryption = nil
	}
	if err != nil {
		code := codes.FailedPrecondition
		if errors.Is(err, backup.ErrAway) {
			code = codes.Unavailable
		}
		return nil, status.Errorf(code, "cannot back up to %s: %v", req.To, err)
	}
	covering, err := s.cfg.Cluster.CoveringTimestamp(ctx)
	now, sure := st.Time()
	if err != nil || !sure || seampb.Provisional(covering) {
		return nil, status.Error(codes.Unavailable, `a backup needs every range, and some do not answer: see "seam status"`)
	}
	jobs, err := jobsIn(s.cfg.System.Commit(ctx, req.Nonce, "backup", req.To+describe(encryption), func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		earlier, err := saveEarlier(c)
		if err != nil {
			return nil, err
		}
		c, j := c.JoinBackups(req.To, found.aliases, req.Follow)
		newRecipient, err := encrypt(j, encryption)
		if err != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "cannot back up to %s: %v", req.To, err)
		} else if c, err = withRoomFor(c, j); err != nil {
			return nil, err
		}
		if !j.Active() {
			j.Owner, j.Epoch, j.Failed, j.Error = "", 0, false, ""
		}
		settle(j, s.identify().Home)
		if !j.Active() || req.Pin > j.Pin { // one more backup does not shorten what a job under way was promised
			j.Pin = req.Pin
		}
		j.Follow, j.Wanted, j.Progressed = j.Follow || req.Follow, max(j.Wanted, j.Latest+1, covering, now), now
		if newRecipient { // it must be able to restore what the command reports, so that may rest on no file that has been begun
			j.Wanted = max(j.Wanted, j.Full.GetTimestamp()+1, j.Changes.GetTimestamp()+1, j.Ahead+1)
		}
		if req.Full || newRecipient {
			j.WantedFull = j.Wanted
		}
		puts, err := c.PutBackup(j, now)
		return append(puts, earlier...), classify(err)
	}))
	if err != nil {
		return nil, err
	}
	for _, name := range found.aliases {
		if jobs.To(name) != nil {
			jobs.Started = name
		}
	}
	jobs.FoundEmpty = found.empty && before.To(req.To).GetLatestFull() != 0
	return jobs, nil
}
