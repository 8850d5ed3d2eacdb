package backupapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/storage/backup"
)

// A following job checks all the files that it rests on again and again, and pauses for patrolRest times as long as that took.
const patrolRest, longestRest = 20, 5 * time.Minute

// Such a check goes by the place's listing. Once in thoroughEvery it also tries each file, as a command does.
const thoroughEvery = time.Hour

// A chainWatch is what an owner knows of the files that its job rests on.
type chainWatch struct {
	backup.Auditor
	patrolling atomic.Bool
	// thoroughAt belongs to whoever is patrolling.
	thoroughAt time.Time
	// suspect has the next round of changes check them all.
	suspect atomic.Bool
	// shared is set once other nodes have seen a probe of this owner's.
	shared atomic.Bool
	// nextLook is when a round that no command waits for next looks for another writer's manifests before it writes.
	nextLook atomic.Pointer[time.Time]
	// last is of the latest manifest of changes that the owner has tried to write.
	last atomic.Pointer[lastManifest]
}

// checkPlace requires the place that the job has claimed and is alone in, and the first and the last of the manifests that changes are added to.
func (r *round) checkPlace(ctx context.Context) error {
	if err := r.requireFiles(ctx); status.Code(err) == codes.DataLoss || status.Code(err) == codes.OutOfRange {
		return cmp.Or(r.requireAlone(ctx), err) // a copy whose parents were pruned must not begin anew
	} else if err != nil {
		return err
	}
	if next := r.chain.nextLook.Load(); next != nil && time.Now().Before(*next) && !r.awaited && !r.name.Full() && r.behind == 0 {
		return nil
	}
	return r.requireAlone(ctx)
}

// lookAgain follows the writing of a manifest, and is never left out.
func (r *round) lookAgain(ctx context.Context) error {
	began := time.Now()
	err := r.requireAlone(ctx)
	if err == nil {
		r.chain.nextLook.Store(new(time.Now().Add(min(patrolRest*time.Since(began), longestRest))))
	}
	return err
}

func (r *round) requireFiles(ctx context.Context) error {
	if r.name.Full() {
		return r.requirePlace(ctx)
	}
	for _, file := range append([]string{backup.OwnerFile}, r.restsOn...) {
		if _, err := r.bucket.Size(ctx, file); errors.Is(err, fs.ErrNotExist) {
			// A prune may have taken it, as a later full backup had replaced it.
			if err := r.requirePlace(ctx); err != nil {
				return err
			}
			return r.checkChain(ctx, r.parent())
		} else if err != nil {
			return err
		}
	}
	return nil
}

// parent is the time of the manifest that the round's changes rest on.
func (r *round) parent() int64 { return cmp.Or(r.behind, r.name.Since) }

// requirePlace makes sure that what this node sees is the cluster's place, and what the other nodes see too.
func (r *round) requirePlace(ctx context.Context) error {
	if err := r.requireMount(ctx, r.bucket, r.to, r.mount, r.latestFull); err != nil {
		return err
	}
	switch ours, err := backup.Inspect(ctx, r.bucket, r.cfg.ClusterID()); {
	case err != nil:
		return err
	case r.unproven && len(r.others()) > 0: // the node that was asked may have lacked the mount
	case !ours:
		return r.vacant()
	}
	if err := r.requireShared(ctx); err != nil {
		return err
	}
	if err := backup.Claim(ctx, r.bucket, r.cfg.ClusterID()); err != nil {
		return err
	}
	return backup.ClaimKind(ctx, r.bucket)
}

func (r *round) requireShared(ctx context.Context) error {
	err := withProbe(ctx, r.bucket, func(file string) error { return r.witness(ctx, r.to, file) })
	r.chain.shared.Store(err == nil)
	return err
}

// confirm lets a manifest count, once other nodes see it. A command also needs all that it rests on.
func (r *round) confirm(ctx context.Context, existed bool) error {
	if !r.chain.shared.Load() { // earlier owners may have written manifests of the same name, each in a folder of its own
		if err := r.requireShared(ctx); err != nil {
			return err
		}
	}
	if r.awaited || existed || r.name.Full() || r.chain.suspect.Load() {
		if err := r.checkChain(ctx, r.name.Timestamp); err != nil {
			return err
		}
		if !r.name.Full() {
			r.chain.suspect.Store(false)
		}
	}
	mount, err := r.mountOf(ctx, r.to)
	if err != nil {
		return err
	}
	r.mu.Lock()
	r.state.mount = mount
	r.mu.Unlock()
	// This comes last, so the mount is one that had the manifest.
	if _, err := r.bucket.Size(ctx, r.name.File()); err != nil {
		return err
	}
	return r.witness(ctx, r.to, r.name.File())
}

// checkChain fails with DataLoss if the place cannot restore a time at which one of the job's manifests ends.
func (r *round) checkChain(ctx context.Context, at int64) error {
	onNewest, err := r.chain.Check(ctx, r.bucket, backup.Audit{Cluster: r.cfg.ClusterID(), From: r.from, At: at, Thorough: r.awaited, Moved: r.moved})
	switch {
	case r.name.Full() && errors.Is(err, backup.ErrWithheld): // another would fare no better
		return fmt.Errorf("the backup that was just written cannot be read: %w", err)
	case backup.Lost(err):
		if err := r.requirePlace(ctx); err != nil { // or the files are lost only to this node
			return err
		}
		return status.Errorf(codes.DataLoss, "the backup has lost files, so a new full one is being written: %v", err)
	case err == nil && !onNewest && r.awaited && !r.name.Full(): // a prune may be deleting its files
		return status.Error(codes.OutOfRange, "the place has a newer full backup than its job knows of")
	}
	return err
}

// patrol follows a round, and holds up no other.
func (r *round) patrol(ctx context.Context) {
	if !r.chain.patrolling.CompareAndSwap(false, true) {
		return
	}
	defer r.chain.patrolling.Store(false)
	began := time.Now()
	audit := backup.Audit{Cluster: r.cfg.ClusterID(), From: r.from, At: r.name.Timestamp, Thorough: began.Sub(r.chain.thoroughAt) >= thoroughEvery, Moved: func() {}}
	if rep := r.report(began); rep.passed || len(rep.holes) > 0 {
		audit.At = r.parent()
	}
	if _, err := r.chain.Check(ctx, r.bucket, audit); err != nil {
		r.chain.suspect.Store(true)
	} else if audit.Thorough {
		r.chain.thoroughAt = began
	}
	sleep.For(ctx, min(patrolRest*time.Since(began), longestRest))
}
