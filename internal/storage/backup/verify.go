package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
)

// check reads every byte of a manifest and of its data.
func check(ctx context.Context, b Bucket, n Name, read func(context.Context, Bucket, Name) (*Manifest, error)) (*Manifest, error) {
	m, err := read(ctx, b, n)
	if err != nil {
		return nil, err
	}
	return m, Verify(ctx, b, m.Spans...)
}

// VerifyPlace reads every byte of a place's backups, and returns the names of the manifests, of which the partial ones are last. It may run beside a backup or a prune.
func VerifyPlace(ctx context.Context, b Bucket, progress func(done, total int)) (checked Timeline, _ error) {
	t, err := ReadTimeline(ctx, b)
	if err != nil {
		return nil, err
	}
	partials, err := listPartials(ctx, b, t.Latest().Timestamp)
	if err != nil {
		return nil, err
	}
	whole := t.Latest().Timestamp
	t = append(t, partials...)
	encrypted, err := Encrypted(ctx, b)
	if err != nil {
		return nil, err
	}
	var first *Manifest
	done := 0
	progress(done, len(t))
	err = inGroups(t, func(n Name) (*Manifest, error) {
		file := Entry{Name: n, whole: n.Timestamp <= whole}.File()
		m, err := check(ctx, b, n, func(ctx context.Context, b Bucket, n Name) (*Manifest, error) { return readManifest(ctx, b, file, n) })
		if errors.Is(err, fs.ErrNotExist) {
			if listed, err := b.List(ctx, file); err == nil && !slices.Contains(listed, file) {
				return nil, nil // it was pruned, or else it shows below
			}
		}
		return m, err
	}, func(m *Manifest) error {
		if done++; done < len(t) {
			progress(done, len(t))
		}
		if m == nil {
			return nil
		} else if encrypted && slices.ContainsFunc(m.Spans, func(s *Span) bool { return s.File != "" && !s.encrypted() }) {
			return fmt.Errorf("the place is encrypted, but %s has data in clear text, which was copied there or is an earlier release's", m.Name().File())
		} else if first == nil {
			first = m
		} else if err := sameCluster(first, m); err != nil {
			return err
		}
		checked = append(checked, m.Name())
		return nil
	})
	if err != nil {
		return nil, err
	}
	if first == nil {
		return nil, errors.New("its backups were deleted while they were checked")
	}
	if owner, err := readAll(ctx, b, OwnerFile); err == nil && string(bytes.TrimSpace(owner)) != first.Cluster {
		return nil, damaged(OwnerFile, "it names %.64q, and the backups are of cluster %s; delete it, and the next backup writes it again", bytes.TrimSpace(owner), first.Cluster)
	} else if err != nil && !Lost(err) {
		return nil, err
	}
	// A listing is of no one moment, so a loss must show in two.
	if err = checkHistory(ctx, b); Lost(err) {
		err = checkHistory(ctx, b)
	}
	return checked, cmp.Or(err, requireNoFork(ctx, b))
}

// checkHistory fails if a place has lost a manifest, or has two histories.
func checkHistory(ctx context.Context, b Bucket) error {
	h, err := ReadHistory(ctx, b, 0)
	if err != nil {
		return err
	}
	names, whole := h.Manifests(), h.latestWhole()
	for _, e := range h {
		if e.inPart() && !e.gone() && e.Timestamp > whole {
			names = append(names, e.Name)
		}
	}
	t := timelineOf(names)
	for _, n := range slices.Backward(names) {
		if broken := t.breakBefore(names, n.Since); broken != nil && !n.Full() {
			return &Break{broken.Missing, n.Timestamp}
		}
	}
	v, err := h.judge(ctx, b)
	return cmp.Or(err, v.before(h.Latest()), h.firstLost(ctx, b))
}

// An Auditor finds the files that a job's backups have lost. It reads each manifest once, and one byte of each data file.
// It reads all of that only if its size or its time says that it has changed. It is safe for concurrent use, and its zero value is ready.
type Auditor struct {
	// sound has the states of each manifest's files, its own among them, from when they were found whole.
	sound sync.Map
}

// An Audit asks whether a place can restore a time of a cluster, from a full backup that is no older than From.
type Audit struct {
	Cluster  string
	From, At int64
	// Thorough tries every file again. A place can cease to serve one, and list it as before.
	Thorough bool
	// Moved is called for each piece of work, from any goroutine.
	Moved func()
}

// Check reports whether the time rests on the place's newest full backup. If it cannot be restored, the error is Lost.
func (a *Auditor) Check(ctx context.Context, b Bucket, q Audit) (onNewest bool, err error) {
	if onNewest, err = a.check(ctx, b, q); Lost(err) { // a prune may have overtaken it
		return a.check(ctx, b, q)
	}
	return onNewest, err
}

func (a *Auditor) check(ctx context.Context, b Bucket, q Audit) (onNewest bool, _ error) {
	earlier := justBefore(q.From)
	manifests, err := b.Survey(ctx, manifestPrefix, manifestPrefix+earlier)
	if err != nil {
		return false, err
	}
	q.Moved()
	names := manifestsAmong(slices.Collect(maps.Keys(manifests)))
	t := timelineOf(names)
	if broken := t.breakBefore(names, q.At); broken != nil {
		return false, broken
	}
	chain, err := t.chain(q.At)
	if err != nil {
		return false, err
	}
	files, err := b.Survey(ctx, dataPrefix, dataPrefix+earlier)
	if err != nil {
		return false, err
	}
	maps.Copy(files, manifests)
	for n := range a.sound.Range {
		if n.(Name).compare(chain[0]) < 0 {
			a.sound.Delete(n)
		}
	}
	onNewest = !slices.ContainsFunc(t, func(n Name) bool { return n.Full() && n.compare(chain[0]) > 0 })
	return onNewest, inGroups(chain, func(n Name) (bool, error) { return true, a.checkOne(ctx, b, q, n, files) }, func(bool) error { return nil })
}

func (a *Auditor) checkOne(ctx context.Context, b Bucket, q Audit, n Name, files map[string]FileState) error {
	q.Moved()
	known, unchanged := a.sound.Load(n)
	before, _ := known.(map[string]FileState)
	for file, state := range before {
		unchanged = unchanged && files[file] == state
	}
	if unchanged && q.Thorough {
		return a.try(ctx, b, q, n, before)
	} else if unchanged {
		return nil
	}
	m, err := ReadHead(ctx, b, n)
	if err != nil {
		return err
	} else if m.Cluster != q.Cluster {
		return damaged(n.File(), "it is of cluster %s, not %s", m.Cluster, q.Cluster)
	}
	spansIn, states := map[string][]*Span{}, map[string]FileState{n.File(): files[n.File()]}
	for _, s := range m.Spans {
		if s.File != "" {
			spansIn[s.File], states[s.File] = append(spansIn[s.File], s), files[s.File]
		}
	}
	for file, spans := range spansIn {
		if files[file].Size == sizeWith(spans) && files[file].Modified <= files[n.File()].Modified {
			continue
		}
		for _, s := range spans {
			if err := checkSpan(ctx, b, s, q.Moved); err != nil {
				return err
			}
		}
		if _, err := readIndex(ctx, b, file); err != nil {
			return err
		}
	}
	return a.try(ctx, b, q, n, states)
}

// try reads a byte of each of a manifest's files, since a listing does not show that they are served. They are then sound.
func (a *Auditor) try(ctx context.Context, b Bucket, q Audit, n Name, states map[string]FileState) error {
	err := inGroups(slices.Sorted(maps.Keys(states)), func(file string) (bool, error) {
		q.Moved()
		_, err := read(ctx, b, file, 0, 1)
		if err != nil && !Lost(err) && !errors.Is(err, ErrAway) && ctx.Err() == nil { // it has just been listed
			err = fmt.Errorf("%w: %w", ErrWithheld, err)
		}
		return true, err
	}, func(bool) error { return nil })
	if err != nil {
		a.sound.Delete(n)
		return err
	}
	a.sound.Store(n, states)
	return nil
}

// sizeWith returns the size of a data file that has just these spans.
func sizeWith(spans []*Span) int64 {
	size := int64(headerSize + (&Index{Spans: spans}).SizeVT() + sha256.Size + 4)
	if spans[0].encrypted() {
		size = int64(spans[0].SealedIndex) + 4
	}
	for _, s := range spans {
		size += s.FileBytes()
	}
	return size
}
