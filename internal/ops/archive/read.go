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

// Read gives the archived keys of a prefix in order, each with the last value that was saved.
// A key that was deleted and then created again has an item for each of its lives, oldest first.
func Read(ctx context.Context, b backup.Bucket, prefix []byte, fn func(client.Item) error) error {
	waiting, err := partsOf(ctx, b, prefix)
	if err != nil {
		return err
	}
	var open []*part
	defer func() {
		for _, p := range open {
			p.stop()
		}
	}()
	var found []saved
	for wanted := keys.Prefix(prefix); len(open)+len(waiting) > 0; {
		var key []byte
		if len(open) > 0 {
			key = slices.MinFunc(open, func(a, b *part) int { return bytes.Compare(a.item.Key, b.item.Key) }).item.Key
		}
		if len(waiting) > 0 && (key == nil || bytes.Compare(waiting[0].span.Start, key) <= 0) {
			p := waiting[0]
			p.next, p.stop = iter.Pull2(itemsIn(ctx, b, p.span))
			waiting, open, err = waiting[1:], append(open, p), p.advance()
		} else if !keys.Before(key, wanted.End) {
			return nil
		} else if found, err = take(open, key, found[:0]); err == nil && wanted.Contains(key) {
			err = lives(found, fn)
		}
		if err != nil {
			return err
		}
		open = slices.DeleteFunc(open, func(p *part) bool { return p.item == nil })
	}
	return nil
}

// A part is a file that is being read. Its item is nil once it has ended.
type part struct {
	name
	span *backup.Span
	item *seampb.Item
	next func() (*seampb.Item, error, bool)
	stop func()
}

func (p *part) advance() (err error) {
	p.item, err, _ = p.next()
	return err
}

// partsOf returns those that may have keys of a prefix, in the order of their first keys.
func partsOf(ctx context.Context, b backup.Bucket, prefix []byte) ([]*part, error) {
	files, err := b.List(ctx, placeMark)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if len(files) == 0 {
		return nil, ErrNoArchive
	}
	receipted := map[string]bool{}
	for _, file := range files {
		file, isReceipt := strings.CutSuffix(file, receiptSuffix)
		receipted[file] = receipted[file] || isReceipt
	}
	var parts []*part
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(opensAtOnce)
	for file, hasReceipt := range receipted {
		if n, ok := parseName(file); ok && n.mayHave(prefix) {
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
		return fmt.Errorf("the file %s was saved, and is missing; to read the rest without its keys, delete its receipt, which ends in %s", p.file, receiptSuffix)
	}
	return err
}

// saved is a key's version in one file.
type saved struct {
	*seampb.Item
	cluster string
}

func take(open []*part, key []byte, found []saved) ([]saved, error) {
	for _, p := range open {
		if bytes.Equal(p.item.Key, key) {
			found = append(found, saved{p.item, p.cluster})
			if err := p.advance(); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

// lives leaves out each version that a later one has replaced. A restored cluster may go on differently, and so replaces only what is equal.
func lives(found []saved, fn func(client.Item) error) error {
	slices.SortStableFunc(found, func(a, b saved) int { return cmp.Compare(a.Modified, b.Modified) })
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
