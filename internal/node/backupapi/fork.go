package backupapi

// Copies of the nodes' folders have the cluster's ID and its jobs, and must not mix their state with the real backups.
// So a round accepts only manifests that its cluster's records vouch for: its authors, or else its jobs' records (unsigned.go).
// It looks before it writes its own, and again afterwards. So of two that race, one sees the other (R42).

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/node/systemapi"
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
	for _, r := range slices.SortedFunc(slices.Values(j.Rounds()), func(a, b *seampb.BackupRound) int { return cmp.Compare(a.Timestamp, b.Timestamp) }) {
		if authors.For(j.To, r.Timestamp) == nil {
			authors.Note(uint32(j.Epoch), j.To, r.Timestamp)
			put = []*seampb.SystemUpdate_Put{c.Records.Replace(system.AuthorsKey, wire.Encode(authors))}
		}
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

// requireAlone fails with AlreadyExists unless the cluster has written the manifests that follow the job's latest.
// If the job has none, that goes for the place's newest, whose author has looked further back.
func (r *round) requireAlone(ctx context.Context) error {
	if r.name.Timestamp <= r.latest { // a full backup of a time that the changes have reached
		return nil
	}
	later, err := backup.ListLater(ctx, r.bucket, r.latest)
	if err != nil || !slices.ContainsFunc(later, func(n backup.Name) bool { return n != r.name }) {
		return err
	}
	q, err := r.inquire(ctx)
	if err != nil {
		return err
	}
	stranger, verdict := -1, ""
	for i, n := range slices.Backward(later) {
		by, err := q.originOf(ctx, n, later[:i])
		if r.moved(); err != nil {
			return err
		} else if by == aCopy {
			stranger, verdict = i, writtenByACopy(n)
		} else if by == forgotten { // it may be a copy's, so a restore must ask too
			stranger, verdict = i, cmp.Or(verdict, "the cluster no longer knows whether it wrote "+n.File()+" there, or a copy of it did; back it up to a new place")
		} else if by != nobody && r.latest == 0 {
			break
		}
	}
	if stranger < 0 {
		return nil
	}
	fork := backup.ForkBefore(later[:stranger], later[stranger:])
	if err := min(fork, backup.Fork(cmp.Or(r.latest, r.name.Timestamp))).Record(ctx, r.bucket); err != nil {
		return err
	}
	return status.Error(codes.AlreadyExists, verdict)
}

func writtenByACopy(n backup.Name) string {
	return "a copy of this cluster has written " + n.File() + " there, or this is the copy; back the real one up to a new place"
}

// An inquiry has what the cluster knew after a round had listed its place.
type inquiry struct {
	*round
	cluster *system.Copy
	authors *backup.Authors
	earlier []*seampb.BackupJob
	proof   func() (proof, error)
	// commands has what commandBehind has read.
	commands map[backup.Name]string
}

func (r *round) inquire(ctx context.Context) (*inquiry, error) {
	c, err := r.cfg.System.Read(ctx, system.BackupsKey, system.AuthorsKey, system.EarlierJobsKey, string(systemapi.Admin))
	if err != nil {
		return nil, err
	}
	j, q := c.Backup(r.to), &inquiry{round: r, cluster: c, commands: map[backup.Name]string{}}
	if j.GetEpoch() != r.epoch || !slices.ContainsFunc(j.Rounds(), func(own *seampb.BackupRound) bool { return nameOf(j, own) == r.name }) {
		return nil, status.Error(codes.Unavailable, errDeposed.Error()) // the job itself has gone on, so this round can judge nothing
	}
	q.proof = sync.OnceValues(func() (proof, error) { return q.findProof(ctx) })
	if q.earlier, err = earlierJobs(c); err == nil {
		q.authors, err = authorsIn(c)
	}
	return q, err
}

// An origin is who has written a manifest.
type origin int

const (
	// nobody is that of the round's own, and of one that has been lost.
	nobody origin = iota
	thisCluster
	aCopy
	forgotten
	// unproven is that of an earlier release's, of which the cluster's records say nothing.
	unproven
)

// originOf is also given the earlier manifests that are in question.
func (q *inquiry) originOf(ctx context.Context, n backup.Name, earlier []backup.Name) (origin, error) {
	if n == q.name {
		return nobody, nil
	}
	switch m, err := backup.ReadNamed(ctx, q.bucket, n); {
	case backup.Lost(err):
		return nobody, nil
	case err != nil:
		return nobody, err
	case m.Author == 0:
		return q.originOfUnsigned(ctx, n, earlier)
	case q.authors.Of(m) != nil:
		return thisCluster, nil
	case q.authors.Disown(m):
		return aCopy, nil
	}
	return forgotten, nil
}
