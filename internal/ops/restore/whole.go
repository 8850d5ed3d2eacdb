package restore

// A whole round rests on no earlier one: the other cluster may have been restored or mended since, or the standby may have
// followed a copy of it. So the round reads the ranges, loads what differs, and ends only once it has read the image back (R78).
// It loads nothing from before the record's time, since an opening could not take that back.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/backup"
)

// A Difference is one between a standby and its backup that no round can remove. It says where that is.
type Difference string

func (d Difference) Error() string {
	return fmt.Sprintf("the standby differs from its backup in %s, and cannot become equal: the cluster that it follows has been restored or mended, "+
		"or the standby has followed a copy of it. Make a new standby", string(d))
}

// A comparison goes through a span in the order of its keys.
type comparison struct {
	Loader
	// rest has yet to be found equal, unless done is set.
	rest keys.Span
	done bool
	// Records come in any order, so those of the image and of the ranges are compared at the end.
	wanted, stored []recordPrint
	// forgotten is the time up to which either may have dropped them.
	forgotten int64
}

func (l Loader) loadWhole(ctx context.Context, span keys.Span) error {
	c := comparison{Loader: l, rest: span}
	for _, s := range l.Outline().Spans {
		c.forgotten = max(c.forgotten, s.RequestThreshold)
	}
	err := l.Scan(ctx, span, func(chunk *backup.Chunk) error {
		c.wanted = appendPrints(c.wanted, chunk.Records)
		later := slices.DeleteFunc(chunk.Records, func(r *seampb.RequestRecord) bool { return r.Committed != 0 && r.Committed <= l.Since })
		if err := l.loadRecords(ctx, later); err != nil || len(chunk.Versions) == 0 {
			return err
		}
		return c.equalize(ctx, chunk.Versions, keys.Following(chunk.Versions[len(chunk.Versions)-1].Key))
	})
	if err == nil && !c.done {
		err = c.equalize(ctx, nil, span.End)
	}
	if err != nil {
		return err
	}
	return c.compareRecords(span)
}

// equalize returns once the ranges have been read to have just some versions, from the start of rest up to an end.
func (c *comparison) equalize(ctx context.Context, versions []*seampb.Item, end []byte) error {
	read := &seampb.Read{
		Key: c.rest.Start, End: end, Shape: seampb.Read_CHANGES, Timestamp: c.Through, Changes: &seampb.ChangesQuery{Records: true, Standby: true},
	}
	var lastLoaded []byte
	for read != nil {
		resp, err := c.Send(ctx, &seampb.Request{Read: read.CloneVT()})
		if err != nil {
			return err
		}
		page := resp.Changes
		n := countIn(versions, page)
		changes := changesBetween(page.Versions, versions[:n], c.Through)
		if len(changes) == 0 {
			c.stored, c.forgotten = appendPrints(c.stored, page.Records), max(c.forgotten, page.RequestThreshold)
			versions, read = versions[n:], read.NextPage(page)
			continue
		}
		for _, v := range changes {
			if v.Modified <= c.Since || bytes.Compare(v.Key, lastLoaded) <= 0 {
				return Difference(fmt.Sprintf("the key %.100q", v.Key))
			}
		}
		if err := c.loadVersions(ctx, changes); err != nil {
			return err
		}
		lastLoaded = changes[len(changes)-1].Key
	}
	c.rest.Start, c.done = end, keys.CompareEnds(end, c.rest.End) >= 0
	return nil
}

// countIn returns how many of some versions a page covers. One that ends among a key's records has had that key's version.
func countIn(versions []*seampb.Item, page *seampb.Changes) int {
	switch {
	case !page.More:
		return len(versions)
	case page.Progress != nil:
		return countBefore(versions, keys.Next(page.Next))
	}
	return countBefore(versions, page.Next)
}

// changesBetween returns the versions that lead from one state to another, which both have the order of their keys.
func changesBetween(from, to []*seampb.Item, deletedAt int64) (changes []*seampb.Item) {
	for _, was := range from {
		n := countBefore(to, was.Key)
		changes, to = append(changes, to[:n]...), to[n:]
		if len(to) == 0 || !bytes.Equal(to[0].Key, was.Key) {
			changes = append(changes, &seampb.Item{Key: was.Key, Modified: deletedAt})
			continue
		}
		if !to[0].EqualVT(was) {
			changes = append(changes, to[0])
		}
		to = to[1:]
	}
	return append(changes, to...)
}

// A recordPrint stands for the record of a request that has committed.
type recordPrint struct {
	hash             uint64
	stamp, committed int64
}

func appendPrints(prints []recordPrint, records []*seampb.RequestRecord) []recordPrint {
	var text []byte
	for _, r := range records {
		if r.Committed != 0 {
			text = binary.BigEndian.AppendUint64(append(append(text[:0], r.Key...), r.Id...), uint64(r.Committed))
			prints = append(prints, recordPrint{xxhash.Sum64(text), r.Timestamp, r.Committed})
		}
	}
	return prints
}

// compareRecords passes over those that the round has loaded, which may have come after their page was read.
func (c *comparison) compareRecords(span keys.Span) error {
	byHash := func(a, b recordPrint) int { return cmp.Compare(a.hash, b.hash) }
	slices.SortFunc(c.wanted, byHash)
	slices.SortFunc(c.stored, byHash)
	lacks := func(prints []recordPrint, p recordPrint) bool {
		_, found := slices.BinarySearchFunc(prints, p, byHash)
		return !found && p.stamp > c.forgotten
	}
	if slices.ContainsFunc(c.wanted, func(p recordPrint) bool { return p.committed <= c.Since && lacks(c.stored, p) }) ||
		slices.ContainsFunc(c.stored, func(p recordPrint) bool { return lacks(c.wanted, p) }) {
		return Difference(fmt.Sprintf("the request IDs of %.200s", span.String()))
	}
	return nil
}
