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
		later, err := backup.ReadHistory(ctx, r.bucket, previous)
		if err != nil {
			return err
		}
		previous = max(previous, later.Latest())
	}
	m.Author, m.Authors = author.Id, authors.Carried(m.Since, previous)
	m.Authors.Accepted = max(r.accepted, r.latest, 1)
	return nil
}

// later returns the place's entries after some time. A following job's changes leave any other traces of a copy to the readers.
func (r *round) later(ctx context.Context, after int64) (backup.History, error) {
	if !r.name.Full() && !r.awaited {
		return backup.ListLater(ctx, r.bucket, after)
	}
	h, err := backup.ReadHistory(ctx, r.bucket, after)
	return h.Signed(), err
}

// inQuestion returns the entries that follow the job's latest. A full backup's place may lack that and any later one, and then all of them are.
func (r *round) inQuestion(ctx context.Context) (backup.History, error) {
	names, err := r.later(ctx, max(r.latest-1, 0))
	switch {
	case err != nil:
		return nil, err
	case r.name.Full() && r.latest != 0 && !slices.ContainsFunc(names, r.isOther):
		return r.later(ctx, 0)
	case r.name.Timestamp <= r.latest: // a full backup of a time that the changes have reached
		return nil, nil
	}
	return slices.DeleteFunc(names, func(n backup.Entry) bool { return n.Timestamp == r.latest }), nil
}

func (r *round) isOther(n backup.Entry) bool { return n.Name != r.name }

// requireAlone records a fork, and fails, unless the cluster has written the manifests that no round is known to have accepted.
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
	found, err := q.judge(ctx, names)
	if err != nil {
		return err
	} else if found.verdict == nil {
		r.accept(names)
		return nil
	}
	fork := min(backup.ForkBefore(names[:found.stranger], names[found.stranger:]), backup.Fork(cmp.Or(r.latest, r.name.Timestamp)))
	return cmp.Or(max(fork, backup.Fork(q.adopted)).Record(ctx, r.bucket), found.verdict) // an earlier one would be void
}

func (r *round) accept(names backup.History) {
	for _, n := range names {
		if r.isOther(n) {
			r.accepted = max(r.accepted, n.Timestamp)
		}
	}
}

// A finding has a verdict if some manifest is not known to be the cluster's, and stranger is then the earliest such.
type finding struct {
	verdict  error
	stranger int
	// settled is the time through which the cluster's rounds had accepted the place.
	settled int64
}

// judge goes back from the last manifest. That the cluster wrote one says nothing of those before it, since its round
// may then have lost a race. Only what it had accepted before it wrote is settled, and whatever the job's latest follows.
func (q *inquiry) judge(ctx context.Context, names backup.History) (f finding, _ error) {
	for i, n := range slices.Backward(names) {
		if n.Timestamp <= f.settled {
			break
		}
		by, m, err := q.originOf(ctx, n)
		if q.moved(); err != nil {
			return f, err
		}
		switch by {
		case aCopy:
			f.stranger, f.verdict = i, status.Error(codes.AlreadyExists, writtenByACopy(n))
		case forgotten: // it may be a copy's, so a restore must ask too
			f.stranger, f.verdict = i, cmp.Or(f.verdict, status.Errorf(codes.AlreadyExists, "the cluster no longer knows whether it wrote %s there, or a copy of it did; back it up to a new place", n.File()))
		case unreadable:
			f.stranger, f.verdict = i, cmp.Or(f.verdict, status.Errorf(codes.AlreadyExists, "%s is archived or damaged, and this cluster has no record of it, so a copy may have written it; back up to a new place", n.File()))
		case unproven:
			through, _ := q.proof()
			f.stranger, f.verdict = slices.IndexFunc(names, func(n backup.Entry) bool { return n.Timestamp > through }), cmp.Or(f.verdict, needsAdoption(n.Name))
			return f, nil
		case proven:
			f.settled = max(f.settled, q.upTo(n, n.Timestamp))
		case thisCluster:
			f.settled = max(f.settled, q.upTo(n, max(cmp.Or(m.Settled(), q.authors.Forgotten), q.adopted)))
		}
	}
	return f, nil
}

// upTo returns how far one of the cluster's manifests settles the place. A job that has a latest judges all that follow it.
func (q *inquiry) upTo(n backup.Entry, settled int64) int64 {
	if q.latest == 0 {
		return settled
	} else if n.Timestamp < q.latest {
		return n.Timestamp
	}
	return 0
}

// endsWithOwn spares a new job the listing of a whole place, if the newest manifests settle it. It looks ever further back for those.
func (r *round) endsWithOwn(ctx context.Context) (bool, error) {
	for back := time.Minute; r.latest == 0 && back < longestLookBack && int64(back) < r.name.Timestamp; back *= 16 {
		names, err := r.later(ctx, r.name.Timestamp-int64(back))
		if r.moved(); err != nil {
			return false, err
		} else if !slices.ContainsFunc(names, r.isOther) {
			continue
		}
		q, err := r.inquire(ctx)
		if err != nil {
			return false, err
		}
		if found, err := q.judge(ctx, names); err != nil || found.verdict != nil {
			return false, err
		} else if found.settled >= r.name.Timestamp-int64(back) {
			r.accept(names)
			return true, nil
		}
	}
	return false, nil
}

const longestLookBack = 7 * 24 * time.Hour

func writtenByACopy(n backup.Entry) string {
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
	// proven is that of an earlier release's or a lost one, if the cluster's records vouch for the whole place up to it.
	proven
	aCopy
	forgotten
	// unproven is that of an earlier release's, of which the cluster's records say nothing.
	unproven
	// unreadable is that of one which is archived or damaged, and whose time the cluster's records do not name.
	unreadable
)

// originOf also returns what is known of one that is thisCluster's.
func (q *inquiry) originOf(ctx context.Context, n backup.Entry) (origin, *backup.Manifest, error) {
	if !q.isOther(n) {
		return nobody, nil, nil
	} else if slices.Contains(q.partials, n.Name) {
		return thisCluster, &backup.Manifest{Since: n.Since}, nil
	}
	m, err := n.Head(ctx, q.bucket)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nobody, nil, nil
	case backup.Lost(err): // only its name is left to go by
		if through, err := q.confirmed(); err != nil || n.Timestamp <= through {
			return proven, nil, err
		} else if !q.authors.Ran(n.Timestamp) {
			return unreadable, nil, nil
		}
		return thisCluster, &backup.Manifest{Since: n.Since}, nil
	case err != nil:
		return nobody, nil, err
	case m.Author == 0:
		if through, err := q.proof(); err != nil || n.Timestamp > through {
			return unproven, nil, err
		}
		return proven, nil, nil
	case q.behind != 0 && n.Timestamp > q.latest && q.authors.OfPlace(m, q.to):
		return aCopy, nil, nil // the author has had rounds that left no manifest, so its times do not tell
	case q.authors.Of(m) != nil:
		return thisCluster, m, nil
	case q.authors.Disown(m):
		return aCopy, nil, nil
	}
	return forgotten, nil, nil
}
