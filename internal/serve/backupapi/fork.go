package backupapi

// Copies of the nodes' folders have the cluster's ID and its jobs, and must not mix their state with the real backups.
// So a round accepts only manifests that its cluster's records vouch for: its authors, or else its jobs' records (unsigned.go).
// It looks before it writes its own, and again afterwards. So of two that race, one sees the other (R42).

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/backup"
)

func authorsIn(c *system.Copy) (*backup.Authors, error) {
	authors := new(backup.Authors)
	return authors, authors.UnmarshalVT(c.Records.Get(system.AuthorsKey))
}

// noteAuthor returns the put, if one is needed, after which the cluster vouches for the manifests of a job's rounds.
// An owner that only takes over a round needs none, so a job that goes from node to node pushes out no author.
func noteAuthor(c *system.Copy, j *seampb.BackupJob) (put []*seampb.SystemUpdate_Put, _ error) {
	authors, err := authorsIn(c)
	if err != nil {
		return nil, err
	}
	changed := j.Covered() > j.Latest && authors.Withdraw(j.To, j.Unchanged, j.Latest)
	for _, r := range slices.SortedFunc(slices.Values(j.Rounds()), func(a, b *seampb.BackupRound) int { return cmp.Compare(a.Timestamp, b.Timestamp) }) {
		if authors.For(j.To, r.Timestamp) == nil {
			authors.Note(uint32(j.Epoch), j.To, r.Timestamp)
			changed = true
		}
	}
	if changed {
		put = append(put, c.Records.Replace(system.AuthorsKey, wire.Encode(authors)))
	}
	return put, nil
}

// sign gives a manifest its author, and the others by which a reader can tell its rivals.
func (r *round) sign(ctx context.Context, c *system.Copy, m *backup.Manifest) error {
	authors, err := authorsIn(c)
	if err != nil {
		return err
	}
	author := authors.For(r.to, m.Timestamp)
	if author == nil {
		return status.Error(codes.Unavailable, errDeposed.Error())
	}
	previous := r.latest
	if authors.Forgotten > previous {
		later, err := backup.ListLater(ctx, r.bucket, previous)
		if err != nil {
			return err
		} else if len(later) > 0 {
			previous = later[len(later)-1].Timestamp
		}
	}
	m.Author, m.Authors = author.Id, authors.Carried(m.Since, previous)
	return nil
}

// inQuestion returns the manifests that follow the job's latest. A full backup's place may lack that and any later one, and then all of them are.
func (r *round) inQuestion(ctx context.Context) ([]backup.Name, error) {
	names, err := backup.ListLater(ctx, r.bucket, max(r.latest-1, 0))
	switch {
	case err != nil:
		return nil, err
	case r.name.Full() && r.latest != 0 && !slices.ContainsFunc(names, r.isOther):
		return backup.ListManifests(ctx, r.bucket)
	case r.name.Timestamp <= r.latest: // a full backup of a time that the changes have reached
		return nil, nil
	}
	return slices.DeleteFunc(names, func(n backup.Name) bool { return n.Timestamp == r.latest }), nil
}

func (r *round) isOther(n backup.Name) bool { return n != r.name }

// requireAlone records a fork, and fails, unless the cluster has written the manifests that follow the job's latest.
// If the place has none of the job's, that goes for its newest, whose author has looked further back, and for a rival of that.
func (r *round) requireAlone(ctx context.Context) error {
	if own, err := r.endsWithOwn(ctx); own || err != nil {
		return err
	}
	names, err := r.inQuestion(ctx)
	if err != nil || !slices.ContainsFunc(names, r.isOther) {
		return err
	}
	q, err := r.inquire(ctx)
	if err != nil {
		return err
	}
	stranger, verdict := -1, error(nil)
	for i, n := range slices.Backward(names) {
		by, err := q.originOf(ctx, n)
		if r.moved(); err != nil {
			return err
		} else if by == aCopy {
			stranger, verdict = i, status.Error(codes.AlreadyExists, writtenByACopy(n))
		} else if by == forgotten { // it may be a copy's, so a restore must ask too
			stranger, verdict = i, cmp.Or(verdict, status.Errorf(codes.AlreadyExists, "the cluster no longer knows whether it wrote %s there, or a copy of it did; back it up to a new place", n.File()))
		} else if by == unreadable {
			stranger, verdict = i, cmp.Or(verdict, status.Errorf(codes.AlreadyExists, "%s is archived or damaged, and this cluster has no record of it, so a copy may have written it; back up to a new place", n.File()))
		} else if by == unproven {
			through, _ := q.proof()
			stranger, verdict = slices.IndexFunc(names, func(n backup.Name) bool { return n.Timestamp > through }), cmp.Or(verdict, needsAdoption(n))
			break
		} else if by != nobody && (r.latest == 0 || n.Timestamp < r.latest) {
			if raced, err := q.lastRaced(ctx, names[:i+1]); err != nil {
				return err
			} else if raced {
				stranger, verdict = i-1, status.Error(codes.AlreadyExists, writtenByACopy(names[i-1]))
			}
			break
		}
	}
	if stranger < 0 {
		return nil
	}
	fork := min(backup.ForkBefore(names[:stranger], names[stranger:]), backup.Fork(cmp.Or(r.latest, r.name.Timestamp)))
	return cmp.Or(max(fork, backup.Fork(q.adopted)).Record(ctx, r.bucket), verdict) // an earlier one would be void
}

// endsWithOwn spares a new job the listing of a whole place, if the cluster has written its newest manifest. It looks ever further back for that.
func (r *round) endsWithOwn(ctx context.Context) (bool, error) {
	for back := time.Minute; r.latest == 0 && back < longestLookBack && int64(back) < r.name.Timestamp; back *= 16 {
		names, err := backup.ListLater(ctx, r.bucket, r.name.Timestamp-int64(back))
		if r.moved(); err != nil {
			return false, err
		} else if names = slices.DeleteFunc(names, func(n backup.Name) bool { return n == r.name }); len(names) < 2 {
			continue
		}
		q, err := r.inquire(ctx)
		if err != nil {
			return false, err
		}
		if by, err := q.originOf(ctx, names[len(names)-1]); by != thisCluster || err != nil {
			return false, err
		}
		raced, err := q.lastRaced(ctx, names)
		return !raced && err == nil, err
	}
	return false, nil
}

const longestLookBack = 7 * 24 * time.Hour

func writtenByACopy(n backup.Name) string {
	return "a copy of this cluster has written " + n.File() + " there, or this is the copy; back the real one up to a new place"
}

// An inquiry has what the cluster knew after a round had listed its place.
type inquiry struct {
	*round
	cluster *system.Copy
	authors *backup.Authors
	earlier []*seampb.BackupJob
	// adopted is the time that the operator's mark names. proof and confirmed are findProof.
	adopted          int64
	proof, confirmed func() (int64, error)
}

func (r *round) inquire(ctx context.Context) (*inquiry, error) {
	c, err := r.cfg.System.Read(ctx, system.BackupsKey, system.AuthorsKey, system.EarlierJobsKey)
	if err != nil {
		return nil, err
	}
	j, q := c.Backup(r.to), &inquiry{round: r, cluster: c}
	if j.GetEpoch() != r.epoch || !slices.ContainsFunc(j.Rounds(), func(own *seampb.BackupRound) bool { return nameOf(j, own) == r.name }) {
		return nil, status.Error(codes.Unavailable, errDeposed.Error()) // the job itself has gone on, so this round can judge nothing
	}
	if q.adopted, err = backup.Adopted(ctx, r.bucket); err != nil {
		return nil, err
	}
	q.proof = sync.OnceValues(func() (int64, error) { return q.findProof(ctx, true) })
	q.confirmed = sync.OnceValues(func() (int64, error) { return q.findProof(ctx, false) })
	if q.earlier, err = earlierJobs(c); err == nil {
		q.authors, err = authorsIn(c)
	}
	return q, err
}

// An origin is who has written a manifest.
type origin int

const (
	// nobody is that of the round's own, and of one that has been deleted.
	nobody origin = iota
	thisCluster
	aCopy
	forgotten
	// unproven is that of an earlier release's, of which the cluster's records say nothing.
	unproven
	// unreadable is that of one which is archived or damaged, and whose time the cluster's records do not name.
	unreadable
)

// lastRaced reports whether a copy wrote the manifest before the last, which is the cluster's own.
// That one's round then failed if it saw the other, but a new job does not know how it ended.
func (q *inquiry) lastRaced(ctx context.Context, names []backup.Name) (bool, error) {
	if len(names) < 2 || q.latest != 0 {
		return false, nil
	}
	rival, last := names[len(names)-2], names[len(names)-1]
	if rival.Timestamp == last.Since || rival.Timestamp <= q.adopted {
		return false, nil
	}
	if by, err := q.originOf(ctx, rival); by != unreadable || err != nil {
		return by == aCopy, err
	}
	m, err := backup.ReadHead(ctx, q.bucket, last) // which has its author as it then was
	if err != nil && !backup.Lost(err) {
		return false, err
	}
	return q.authors.Skipped(q.to, rival.Timestamp) || m.GetAuthors() != nil && m.Authors.Skipped(q.to, rival.Timestamp), nil
}

func (q *inquiry) originOf(ctx context.Context, n backup.Name) (origin, error) {
	if n == q.name {
		return nobody, nil
	}
	switch m, err := backup.ReadHead(ctx, q.bucket, n); {
	case errors.Is(err, fs.ErrNotExist):
		return nobody, nil
	case backup.Lost(err): // only its name is left to go by
		if through, err := q.confirmed(); err != nil || n.Timestamp > through && !q.authors.Ran(n.Timestamp) {
			return unreadable, err
		}
		return thisCluster, nil
	case err != nil:
		return nobody, err
	case m.Author == 0:
		if through, err := q.proof(); err != nil || n.Timestamp > through {
			return unproven, err
		}
		return thisCluster, nil
	case q.behind != 0 && n.Timestamp > q.latest && !slices.Contains(q.partials, n) && q.authors.OfPlace(m, q.to):
		return aCopy, nil // the author has had rounds that left no manifest, so its times do not tell
	case q.authors.Of(m) != nil:
		return thisCluster, nil
	case q.authors.Disown(m):
		return aCopy, nil
	}
	return forgotten, nil
}
