package backupapi

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/hedge"
	"github.com/seamkv/seam/internal/storage/backup"
)

// A place's name says little. On a node that lacks a mount it is another folder, and one folder may have many names.
// So a place is known by what is seen there (R42).
const (
	// seeWithin bounds the wait for other nodes to see a file.
	seeWithin = 10 * time.Second
	// aliasWithin bounds the wait for another job's place, which may hang.
	aliasWithin = 3 * time.Second
)

// See looks for a file.
func (s *Service) See(ctx context.Context, req *SeeRequest) (*SeeResponse, error) {
	if s.cfg.ClusterID() != req.Cluster {
		return nil, notRunningIn(req.Cluster)
	}
	bucket, err := s.open(req.To)
	if err == nil && req.Claim {
		err = s.requireMounts(ctx, bucket, req.To, req.Jobs)
	}
	if err == nil && req.Claim {
		err = backup.Claim(ctx, bucket, req.Cluster)
	}
	if err == nil {
		_, err = bucket.Size(ctx, req.File)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, status.Error(codes.NotFound, "it does not see the file")
	}
	return &SeeResponse{}, classify(err)
}

// others returns the addresses of the other live nodes.
func (s *Service) others() (addrs []string) {
	for _, n := range s.cfg.Nodes() {
		if n.Live && n.Addr != s.cfg.Addr {
			addrs = append(addrs, n.Addr)
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// witness returns once most of the live nodes have seen a file that this one has written.
func (s *Service) witness(ctx context.Context, to, file string) error {
	others := s.others()
	if len(others) == 0 && len(s.cfg.Nodes()) > 2 {
		return status.Error(codes.Unavailable, "no other node is live, to confirm that it sees the backup")
	}
	ctx, cancel := context.WithTimeout(ctx, seeWithin)
	defer cancel()
	answers := make(chan error, len(others))
	for _, addr := range others {
		go func() {
			err := s.askToSee(ctx, addr, &SeeRequest{Cluster: s.cfg.ClusterID(), To: to, File: file})
			if status.Code(err) == codes.NotFound {
				err = status.Errorf(codes.FailedPrecondition, "it does not see the file that %s has written, so they do not share the place", s.cfg.Addr)
			}
			answers <- saidBy(addr, err)
		}()
	}
	var failures []error
	for seen, voters := 1, 1+len(others); seen <= voters/2; {
		if seen+len(failures) == voters {
			return mostTelling(failures)
		}
		if err := <-answers; err != nil {
			failures = append(failures, err)
		} else {
			seen++
		}
	}
	return nil
}

// withProbe runs fn while a place has an empty file whose name is new.
func withProbe(ctx context.Context, b backup.Bucket, fn func(file string) error) error {
	file := "probe-" + rand.Text()
	if err := backup.WriteMark(ctx, b, file); err != nil {
		return err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), seeWithin)
		defer cancel()
		_ = b.Delete(ctx, file) // the nodes need no right to delete
	}()
	return fn(file)
}

// A claimed place has the other names under which it has jobs. It is empty if it was not the cluster's.
type claimed struct {
	aliases []string
	empty   bool
}

// claim prepares a place for a command. If this node alone fails there, it leaves the place to the job's owners.
func (s *Service) claim(ctx context.Context, to string, e *seampb.Encryption, jobs *seampb.BackupJobs) (claimed, error) {
	j := jobs.To(to)
	found, err := bounded(ctx, placeWithin, func(ctx context.Context) (found claimed, _ error) {
		bucket, err := s.openFor(to, e)
		if err != nil {
			return found, err
		}
		ours, err := backup.Inspect(ctx, bucket, s.cfg.ClusterID())
		if err != nil {
			return found, err
		} else if err := s.requireMounts(ctx, bucket, to, jobs); err != nil {
			return found, err
		} else if !ours && j.GetFollow() && j.LatestFull != 0 && len(s.others()) == 0 {
			return found, s.vacant() // no other node could tell a missing mount from a place that was emptied
		} else if err := backup.CheckKind(ctx, bucket); err != nil {
			return found, err
		} else if err := backup.Claim(ctx, bucket, s.cfg.ClusterID()); err != nil || !ours {
			return claimed{empty: err == nil}, err
		}
		found.aliases, err = s.aliases(ctx, bucket, to, jobs)
		return found, err
	})
	switch {
	case err == nil, errors.Is(err, errAliasUnknown), ctx.Err() == nil && !errors.Is(err, backup.ErrTaken) && s.claimedElsewhere(ctx, to, jobs):
		return found, nil
	case errors.Is(err, errNoAnswer):
		return found, fmt.Errorf("%w %s", err, s.cfg.Addr)
	}
	return found, err
}

func (s *Service) vacant() error {
	return fmt.Errorf(`%s finds the place empty, so a mount is missing, or the nodes do not share the place; if it was emptied on purpose, run "seam backup stop" and back up again`, s.cfg.Addr)
}

// claimedElsewhere reports whether some other node can claim a place.
func (s *Service) claimedElsewhere(ctx context.Context, to string, jobs *seampb.BackupJobs) bool {
	ctx, cancel := context.WithTimeout(ctx, aliasWithin)
	defer cancel()
	others := s.others()
	if len(others) == 0 {
		return false
	}
	_, failures := hedge.First(ctx, len(others), 0, func(ctx context.Context, i int) (*SeeResponse, error) {
		return nil, s.askToSee(ctx, others[i], &SeeRequest{Cluster: s.cfg.ClusterID(), To: to, File: backup.OwnerFile, Claim: true, Jobs: jobs})
	})
	return len(failures) == 0
}

func (s *Service) askToSee(ctx context.Context, addr string, req *SeeRequest) error {
	conn, err := s.cfg.Connect(addr)
	if err == nil {
		_, err = NewCopierClient(conn).See(ctx, req)
	}
	return err
}

var errAliasUnknown = status.Error(codes.Aborted, "it has a manifest that may be another job's, whose place does not answer")

// aliases returns the names of the jobs that back up to the same place as another name. With errAliasUnknown there may be more.
func (s *Service) aliases(ctx context.Context, bucket backup.Bucket, to string, jobs *seampb.BackupJobs) (names []string, _ error) {
	others := slices.DeleteFunc(slices.Clone(jobs.GetJobs()), func(j *seampb.BackupJob) bool { return j.To == to })
	if len(others) == 0 {
		return nil, nil
	}
	err := withProbe(ctx, bucket, func(file string) (unknown error) {
		answers := make([]error, len(others))
		var wg sync.WaitGroup
		for i, j := range others {
			wg.Go(func() {
				_, answers[i] = bounded(ctx, aliasWithin, func(ctx context.Context) ([]string, error) {
					_, err := s.See(ctx, &SeeRequest{Cluster: s.cfg.ClusterID(), To: j.To, File: file})
					return nil, err
				})
			})
		}
		wg.Wait()
		for i, err := range answers {
			if err == nil {
				names = append(names, others[i].To)
			} else if status.Code(err) != codes.NotFound {
				unknown = errAliasUnknown
			}
		}
		return unknown
	})
	return names, err
}

// knownAs is aliases for a place that may be anything, or nothing.
func (s *Service) knownAs(ctx context.Context, to string, jobs *seampb.BackupJobs) []string {
	names, _ := bounded(ctx, 2*aliasWithin, func(ctx context.Context) ([]string, error) {
		bucket, err := s.open(to)
		if err != nil {
			return nil, err
		} else if ours, err := backup.Inspect(ctx, bucket, s.cfg.ClusterID()); !ours {
			return nil, err
		}
		return s.aliases(ctx, bucket, to, jobs)
	})
	return names
}

var errNoAnswer = errors.New("it does not answer")

// bounded stops waiting for a folder, which may hang for good.
func bounded[T any](ctx context.Context, limit time.Duration, fn func(context.Context) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = fn(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, errNoAnswer
	}
}
