package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"strings"

	"github.com/google/btree"
	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/storage/backup"
)

// opensAtOnce is how many files' indexes are read side by side.
const opensAtOnce = 16

// ErrNoArchive is the error for a place to which nothing was ever archived.
var ErrNoArchive = errors.New("nothing has been archived there")

// Begun reports whether a place has the mark of an archive.
func Begun(ctx context.Context, b backup.Bucket) (bool, error) {
	_, err := b.Size(ctx, PlaceMark)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// A Reader reads the archived keys of a prefix.
type Reader struct {
	Place  backup.Bucket
	Prefix []byte
	// Clusters are those whose runs count, or all if there are none.
	Clusters []string
	// Mixed, unless it is nil, is told if none were named and the keys are of several, in the order of their first runs.
	Mixed func(clusters []string)
}

// Read is that of a Reader for all clusters.
func Read(ctx context.Context, b backup.Bucket, prefix []byte, fn func(client.Item) error) error {
	return Reader{Place: b, Prefix: prefix}.Read(ctx, fn)
}

// Read gives the keys in order, each with the last value that was saved.
// A key that was deleted and then created again has an item for each of its lives, oldest first.
func (r Reader) Read(ctx context.Context, fn func(client.Item) error) error {
	b, prefix := r.Place, r.Prefix
	waiting, err := r.parts(ctx)
	if err != nil {
		return err
	}
	if clusters := clustersOf(waiting); len(clusters) > 1 && len(r.Clusters) == 0 && r.Mixed != nil {
		r.Mixed(clusters)
	}
	open := openParts{btree.NewG(8, func(a, b *part) bool { return cmp.Or(bytes.Compare(a.item.Key, b.item.Key), a.place-b.place) < 0 })}
	defer open.Ascend(func(p *part) bool {
		p.stop()
		return true
	})
	var found []saved
	for wanted, begun := keys.Prefix(prefix), 0; open.Len()+len(waiting) > 0; {
		key := open.firstKey()
		if len(waiting) > 0 && (key == nil || bytes.Compare(waiting[0].span.Start, key) <= 0) {
			p := waiting[0]
			p.next, p.stop = iter.Pull2(itemsIn(ctx, b, p.span))
			p.place, begun, waiting = begun, begun+1, waiting[1:]
			err = open.advance(p)
		} else if !keys.Before(key, wanted.End) {
			return nil
		} else if found, err = open.take(key, found[:0]); err == nil && wanted.Contains(key) {
			err = lives(found, fn)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A part is a file that is being read.
type part struct {
	name
	// place counts those that were begun before it.
	place int
	span  *backup.Span
	item  *seampb.Item
	next  func() (*seampb.Item, error, bool)
	stop  func()
}

// openParts is those that have an item, in the order of its key.
type openParts struct{ *btree.BTreeG[*part] }

func (o openParts) firstKey() []byte {
	if p, ok := o.Min(); ok {
		return p.item.Key
	}
	return nil
}

// advance takes a part that is not among them.
func (o openParts) advance(p *part) (err error) {
	p.item, err, _ = p.next()
	if p.item == nil {
		p.stop()
	} else {
		o.ReplaceOrInsert(p)
	}
	return err
}

func clustersOf(parts []*part) (clusters []string) {
	for _, p := range slices.SortedFunc(slices.Values(parts), func(a, b *part) int { return cmp.Compare(a.span.Timestamp, b.span.Timestamp) }) {
		if !slices.Contains(clusters, p.cluster) {
			clusters = append(clusters, p.cluster)
		}
	}
	return clusters
}

// parts returns those that may have keys of the prefix, in the order of their first keys.
func (r Reader) parts(ctx context.Context) ([]*part, error) {
	b, prefix := r.Place, r.Prefix
	files, err := b.List(ctx, PlaceMark)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	receipted, seen := map[string]bool{}, map[string]bool{}
	for _, file := range files {
		file, isReceipt := partOf(file)
		if n, ok := parseName(file); ok {
			receipted[file], seen[n.cluster] = receipted[file] || isReceipt, true
		}
	}
	if len(seen) == 0 {
		if begun, err := Begun(ctx, b); !begun {
			return nil, cmp.Or(err, ErrNoArchive)
		}
	}
	for _, cluster := range r.Clusters {
		if !seen[cluster] {
			return nil, fmt.Errorf("the cluster %.64q has archived nothing there", cluster)
		}
	}
	var parts []*part
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(opensAtOnce)
	for file, hasReceipt := range receipted {
		if n, _ := parseName(file); n.mayHave(prefix) && (len(r.Clusters) == 0 || slices.Contains(r.Clusters, n.cluster)) {
			p := &part{name: n}
			parts = append(parts, p)
			g.Go(func() error { return p.open(ctx, b, hasReceipt) })
		}
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	parts = slices.DeleteFunc(parts, func(p *part) bool { return p.span == nil || p.span.Bounds().Intersect(keys.Prefix(prefix)).Empty() })
	slices.SortFunc(parts, func(a, b *part) int {
		return cmp.Or(bytes.Compare(a.span.Start, b.span.Start), cmp.Compare(a.file, b.file))
	})
	return parts, nil
}

// open leaves out a damaged file that has no receipt, since none of its keys were deleted on its account. A whole one may have lost its receipt.
func (p *part) open(ctx context.Context, b backup.Bucket, hasReceipt bool) (err error) {
	if !hasReceipt {
		if _, err := backup.ReadIndex(ctx, b, p.file); errors.Is(err, backup.ErrDamaged) {
			return nil
		}
	}
	if p.span, err = spanIn(ctx, b, p.file); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the file %s was saved, and is missing; to read the rest without its keys, delete its receipts, %s", p.file, strings.Join(receiptsOf(p.file), " and "))
	}
	return err
}

// saved is a key's version in one file.
type saved struct {
	*seampb.Item
	cluster string
	// run is the time of the run that saved it.
	run int64
}

// take passes the first key.
func (o openParts) take(key []byte, found []saved) ([]saved, error) {
	for o.Len() > 0 && bytes.Equal(o.firstKey(), key) {
		p, _ := o.DeleteMin()
		found = append(found, saved{p.item, p.cluster, p.span.Timestamp})
		if err := o.advance(p); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// lives leaves out each version that a later one has replaced. A restored cluster may go on differently, and so replaces only what is equal.
// It goes by the runs' times, since a restore brings back older versions.
func lives(found []saved, fn func(client.Item) error) error {
	slices.SortStableFunc(found, func(a, b saved) int { return cmp.Or(cmp.Compare(a.run, b.run), cmp.Compare(a.Modified, b.Modified)) })
	for i, v := range found {
		if slices.ContainsFunc(found[i+1:], func(later saved) bool {
			return later.Created == v.Created && later.cluster == v.cluster || later.EqualVT(v.Item)
		}) {
			continue
		}
		if err := fn(client.Item{Key: v.Key, Value: v.Value, Modified: v.Modified, Created: v.Created, Version: v.Version}); err != nil {
			return err
		}
	}
	return nil
}
