package remains

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A Draft is a copy of a replica, to which a salvage applies entries.
type Draft struct {
	*apply.Machine
	Applied uint64
	// Tail is the entries after that. If it ends early, Unread may say why.
	Tail   []raftgroup.Entry
	Unread error
	recipe *salvage.Recipe
}

// replay works out one source, in a batch that is never committed.
type replay struct {
	// load returns nil if the store has no data of a range.
	load    func(rangeID uint64) *Draft
	rebuilt int64
	lent    []*salvage.Lent

	b      *mvcc.Batch
	source *salvage.Source
	visit  salvage.Visitor
	drafts map[uint64]*Draft
	// began is where the source's own replica did, and holes are those that the batch goes round by now.
	began uint64
	holes []*salvage.Hole
}

// run is a salvage.Disk's Replay. An entry of an older format shows none of its writes. The data that is returned has the present format.
func (p replay) run(b *mvcc.Batch, source *salvage.Source, visit salvage.Visitor) (*eval.State, error) {
	p.b, p.source, p.visit, p.drafts = b, source, visit, map[uint64]*Draft{}
	d, err := p.draft(source.GetRange())
	if err != nil {
		return nil, err
	} else if d == nil {
		return nil, fmt.Errorf("the store has no replica of range %d", source.GetRange())
	}
	p.began = d.Applied
	visit(d.Applied, nil, &d.Data)
	if err := p.advance(d, source.Through); err != nil {
		return nil, err
	}
	return &d.Data, d.ConvertClone(b, &wire.Convert{Rebuilt: p.rebuilt})
}

// draft returns a range's, or nil if the store has none and no recipe makes one.
func (p *replay) draft(rangeID uint64) (*Draft, error) {
	if d, ok := p.drafts[rangeID]; ok {
		return d, nil
	}
	p.drafts[rangeID] = nil
	if recipe := p.recipe(rangeID); recipe.Parent != 0 {
		parent, err := p.draft(recipe.Parent)
		if parent != nil && err == nil {
			err = p.advance(parent, recipe.SplitAt)
		}
		return p.drafts[rangeID], err
	} else if d := p.load(rangeID); d != nil {
		p.add(d)
	}
	return p.drafts[rangeID], nil
}

func (p *replay) recipe(rangeID uint64) *salvage.Recipe {
	if i := slices.IndexFunc(p.source.GetRecipes(), func(r *salvage.Recipe) bool { return r.Range == rangeID }); i >= 0 {
		return p.source.Recipes[i]
	} else if rangeID == p.source.GetRange() {
		return &salvage.Recipe{Through: p.source.GetThrough()}
	}
	return &salvage.Recipe{}
}

func (p *replay) add(d *Draft) {
	d.recipe = p.recipe(d.Desc().Id)
	d.Tail, p.drafts[d.Desc().Id] = d.recipe.Log(d.Tail, p.lent), d
}

func (p *replay) advance(d *Draft, through uint64) error {
	for ; d.Applied < through; d.Applied, d.Tail = d.Applied+1, d.Tail[1:] {
		var err error
		if len(d.Tail) == 0 || d.Tail[0].Index != d.Applied+1 {
			err = cmp.Or(d.Unread, fmt.Errorf("%w: it is missing", apply.ErrUndecodable))
		} else {
			err = p.apply(d, d.Tail[0])
		}
		if _, another := err.(*salvage.Stuck); another {
			return err
		} else if err != nil {
			return &salvage.Stuck{Range: d.Desc().Id, Span: d.Span(), Through: d.Applied, Err: err}
		}
	}
	return nil
}

func (p *replay) apply(d *Draft, e raftgroup.Entry) error {
	scratch := new(apply.Scratch) // visit may keep the writes
	writes, err := d.Decode(scratch, e.Writes)
	if err == nil && writes != nil && !wire.Intact(e.Writes) {
		err = raftgroup.ErrAltered
	}
	if err != nil {
		return fmt.Errorf("%w: %w", apply.ErrUndecodable, err)
	}
	writes = writes.CloneVT()
	if p.goRound(d, writes); e.Change.GetSplit() != nil || e.Change.GetCommit() != nil {
		err = p.reshape(d, e)
	} else {
		_, err = d.Apply(p.b, scratch, &apply.Entry{Position: e.Position, Change: e.Change, Encoded: e.Writes, Writes: writes})
	}
	if err != nil || d.State.Frozen != nil {
		return err
	}
	switch err = d.ConvertClone(p.b, e.Change.GetConvert()); {
	case err != nil, e.Writes == nil:
	case d.Desc().Id == p.source.Range:
		p.visit(e.Index, cmp.Or(writes, new(wire.Writes)), &d.Data)
	case len(p.holes) > 0: // another range's entries are committed, but may not have done just this
		p.visit(math.MaxUint64, cmp.Or(writes, new(wire.Writes)), &d.Data)
	}
	return err
}

// goRound prepares for an entry that may need a hole. Nothing may then apply twice, though the hole may have had
// the record of a span delete, or a value so large that the writes after it were put off and proposed again.
func (p *replay) goRound(d *Draft, writes *wire.Writes) {
	if d.Applied == d.recipe.Exact {
		p.holes = append(p.holes, d.recipe.Holes...)
		for _, hole := range d.recipe.Holes {
			if hole.Values {
				p.b.GoRoundLosses(hole.Span())
			} else {
				p.b.GoRound(hole.Span())
			}
		}
	}
	if len(p.holes) == 0 || writes == nil {
		return
	}
	writes.Writes = slices.DeleteFunc(writes.Writes, func(w *seampb.Write) bool {
		w.Replay = w.Replay || w.Step == nil
		return w.DeletesSpan() && slices.ContainsFunc(p.holes, func(h *salvage.Hole) bool { return !h.Values && h.Span().Contains(w.Key) })
	})
}

func (p *replay) reshape(d *Draft, e raftgroup.Entry) error {
	c, next := e.Change, d.State.Apply(e.Change, e.Position)
	if next == d.State {
		return nil
	} else if c.Split != nil {
		state, data, err := d.Split(next, c.Split.LeftBytes)
		if err == nil {
			half := apply.New(state.Range.Id)
			half.Install(state, data)
			p.add(&Draft{Machine: &half, Applied: rangestate.Origin.Index})
		}
		return err
	}
	right, err := p.draft(c.Commit.Right.Id)
	if right != nil && err == nil {
		err = p.advance(right, right.recipe.Through)
	}
	if err != nil {
		return err
	} else if right == nil || !right.State.Frozen.EqualVT(c.Commit.Freeze) || !right.Desc().EqualVT(c.Commit.Right) {
		return fmt.Errorf("%w: it merges with a range that is not frozen here", apply.ErrUndecodable)
	}
	if len(p.holes) == 0 { // what a merge brings in is applied data too, and may have batches
		p.visit(p.began, nil, &right.Data)
		p.visit(d.Applied, nil, &d.Data)
	}
	return d.Merge(next, right.Machine)
}
