package coordinator

import (
	"bytes"
	"slices"
	"sort"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A cover is some spans, in order and apart. It is never changed in place.
type cover []steps.Extent

func (c cover) meets(e steps.Extent) bool {
	i := sort.Search(len(c), func(i int) bool { return !c[i].Before(e.Key) })
	return i < len(c) && c[i].Meets(e)
}

// union returns the keys of both.
func (c cover) union(o cover) cover {
	all := make(cover, 0, len(c)+len(o))
	for len(c)+len(o) > 0 {
		if len(c) == 0 || len(o) > 0 && bytes.Compare(o[0].Key, c[0].Key) < 0 {
			c, o = o, c
		}
		if last := len(all) - 1; last < 0 || all[last].Before(c[0].Key) {
			all = append(all, c[0])
		} else if keys.CompareEnds(all[last].End, c[0].End) < 0 {
			all[last].End = c[0].End
		}
		c = c[1:]
	}
	return all
}

// A pile is a cover that grows, at a logarithmic cost for each span. Each of its covers is over twice as long as the next.
type pile []cover

func (p pile) meets(e steps.Extent) bool {
	return slices.ContainsFunc(p, func(c cover) bool { return c.meets(e) })
}

func (p pile) with(c cover) pile {
	for last := len(p) - 1; last >= 0 && len(p[last]) <= 2*len(c); last-- {
		c, p = c.union(p[last]), p[:last]
	}
	return append(p, c)
}
