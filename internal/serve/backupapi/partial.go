package backupapi

// A range with no majority must not keep a following job from the others, nor its pin from moving. So the round leaves holes, and
// writes a partial manifest. The job's record then keeps the history of just those keys. The first round that finds no hole completes them all (R42).

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	// A round waits holesAfter for all the ranges, which outlasts any change of leader. Then each has answerWithin.
	holesAfter, answerWithin = 8 * time.Second, 3 * time.Second
	probesAtOnce             = 256
)

func (r *round) mayLeaveHoles() bool {
	return r.following && !r.name.Full()
}

// copyWhatAnswers is copyAll for a round that has some spans already, and that leaves holes if it may.
func (r *round) copyWhatAnswers(ctx context.Context, copied []*backup.Span) error {
	r.add(copied, 0, 0)
	r.closeIdle(ctx)
	if !r.mayLeaveHoles() {
		return r.awaitAndCopy(ctx)
	}
	holes, err := r.awaitRanges(ctx)
	for err == nil {
		r.add(holes, 0, 0)
		holes, err = r.copyUntilHoles(ctx)
		if len(holes) == 0 {
			break
		}
	}
	return err
}

func (r *round) awaitAndCopy(ctx context.Context) error {
	if err := r.readBounds(ctx, r.unread()); err != nil {
		return err
	}
	return r.copyAll(ctx)
}

// copyUntilHoles gives way if a range ceases to answer while it is copied. It returns the holes, and keeps the rest.
func (r *round) copyUntilHoles(ctx context.Context) ([]*backup.Span, error) {
	copying, stop := context.WithCancel(ctx)
	defer stop()
	lost := make(chan bool, 1)
	go func() {
		defer stop()
		var holes []*backup.Span
		for len(holes) == 0 && sleep.For(copying, holesAfter) {
			holes, _ = r.findHoles(copying, func() {}) // the copy meets any error too
		}
		lost <- len(holes) > 0
	}()
	err := r.copyAll(copying)
	stop()
	if !<-lost || err == nil {
		return nil, err
	}
	holes, errProbe := r.findHoles(ctx, r.moved) // of what is left now that no file is being written
	if len(holes) == 0 {
		return nil, cmp.Or(errProbe, err)
	}
	return holes, nil
}

// awaitRanges returns once the ranges have closed the round's time, or else with the holes that it is to leave.
func (r *round) awaitRanges(ctx context.Context) ([]*backup.Span, error) {
	if r.behind == 0 {
		brief, cancel := context.WithTimeout(ctx, holesAfter)
		defer cancel()
		if err := r.readBounds(brief, r.unread()); err == nil && !r.troubled || err != nil && brief.Err() == nil && !client.IsRetryable(err) {
			return nil, err
		}
	}
	return r.findHoles(ctx, r.moved)
}

// findHoles probes each range that the round has yet to read. After an error it returns none.
func (r *round) findHoles(ctx context.Context, probed func()) (holes []*backup.Span, _ error) {
	var mu sync.Mutex
	var silent []keys.Span
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(probesAtOnce)
	for piece := range r.byRange(r.unread()) {
		probes.Go(func() error {
			rest, err := r.probe(ctx, piece)
			probed()
			mu.Lock()
			defer mu.Unlock()
			silent = append(silent, rest...)
			return err
		})
	}
	if err := probes.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(silent, func(a, b keys.Span) int { return bytes.Compare(a.Start, b.Start) })
	for _, span := range silent {
		if last := len(holes) - 1; last >= 0 && bytes.Equal(holes[last].End, span.Start) {
			holes[last].End = span.End
		} else {
			holes = append(holes, r.name.Hole(span))
		}
	}
	return holes, nil
}

// byRange cuts spans at the bounds of ranges, as far as the node has heard of them.
func (r *round) byRange(spans []keys.Span) func(func(keys.Span) bool) {
	return func(yield func(keys.Span) bool) {
		for _, span := range spans {
			for _, route := range r.cfg.Directory.Span(span, 0) {
				if cut := route.Range.Start; span.Contains(cut) && !bytes.Equal(cut, span.Start) {
					if !yield(keys.Span{Start: span.Start, End: cut}) {
						return
					}
					span.Start = cut
				}
			}
			if !yield(span) {
				return
			}
		}
	}
}

// probe returns the rest of a span from the first key that does not answer. It needs two voters, as a copy does.
// It reads a period of no length, which also waits for any transaction that a lost range has left undecided here.
func (r *round) probe(ctx context.Context, span keys.Span) ([]keys.Span, error) {
	agreed := agreedReader{ask: r.cfg.Cluster.ReadChanges, logger: r.cfg.Logger}
	for read := (&seampb.Read{
		Key: span.Start, End: span.End, Shape: seampb.Read_CHANGES, Mode: seampb.Read_AT, Timestamp: r.name.Timestamp, Confirmed: true,
		Changes: &seampb.ChangesQuery{Since: r.name.Timestamp},
	}); read != nil; {
		brief, cancel := context.WithTimeout(client.AsAdmin(ctx), answerWithin)
		page, err := agreed.read(brief, read)
		if cancel(); ctx.Err() != nil || errors.Is(err, client.ErrTooOld) {
			return nil, errors.Join(ctx.Err(), err)
		} else if err != nil {
			return []keys.Span{{Start: read.Key, End: span.End}}, nil
		}
		read = read.NextPage(page)
	}
	return nil, nil
}

// finishPartial reports the holes of the file that has the round's name, which may be an earlier owner's.
func (r *round) finishPartial(ctx context.Context) error {
	if err := r.checkPlace(ctx); err != nil {
		return err
	}
	m := &backup.Manifest{Cluster: r.cfg.ClusterID(), Since: r.name.Since, Timestamp: r.name.Timestamp, Spans: r.spans}
	c, err := r.cfg.System.Read(ctx, system.AuthorsKey)
	if err != nil {
		return err
	} else if err := r.sign(ctx, c, m); err != nil {
		return err
	}
	err = backup.WritePartial(ctx, r.bucket, m)
	if errors.Is(err, fs.ErrExist) {
		m, err = backup.ReadPartial(ctx, r.bucket, r.name)
	}
	if err != nil {
		return r.lostPartial(ctx, err)
	} else if err := r.writeReceipt(ctx, m, true); err != nil {
		return err
	} else if err := r.lookAgain(ctx); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state.holes = m.Holes()
	return nil
}

// lostPartial has a full backup written, unless the files are lost only to this node.
func (r *round) lostPartial(ctx context.Context, err error) error {
	if !backup.Lost(err) && !errors.Is(err, backup.ErrLocked) {
		return err
	}
	return cmp.Or(r.requirePlace(ctx), status.Errorf(codes.DataLoss, "the backup has lost what it wrote while some ranges did not answer, so a new full one is being written: %v", err))
}

// listPartials finds those that the round must complete before its own manifest.
func (r *round) listPartials(ctx context.Context) (err error) {
	if r.behind != 0 {
		r.partials, err = backup.PartialsBetween(ctx, r.bucket, r.behind, r.name.Since)
	}
	return r.lostPartial(ctx, err)
}

// completePartials lies between the round's two looks for other writers. Each manifest is as true as if its own round had written it.
func (r *round) completePartials(ctx context.Context) error {
	defer r.completing.Store(nil)
	for _, name := range r.partials {
		if _, err := r.bucket.Size(ctx, name.File()); err == nil {
			r.moved()
			continue
		}
		m, err := backup.ReadPartial(ctx, r.bucket, name)
		if err != nil {
			return r.lostPartial(ctx, err)
		}
		rest := &round{
			Service: r.Service, to: r.to, encryption: r.encryption, name: name, from: r.from, latest: name.Since, following: true, bucket: r.bucket, busy: map[string]int{}, audit: r.audit, movedAt: time.Now(),
		}
		r.completing.Store(rest)
		rest.add(slices.DeleteFunc(m.Spans, (*backup.Span).GetDoubtful), 0, 0)
		rest.closeIdle(ctx)
		if err := rest.awaitAndCopy(ctx); err != nil {
			return err
		}
		c, err := r.cfg.System.Read(ctx, "")
		if err == nil {
			_, err = rest.write(ctx, c)
		}
		if r.moved(); err != nil {
			return r.lostPartial(ctx, err)
		}
	}
	return nil
}
