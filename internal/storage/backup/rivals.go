package backup

// A place has one history if each of its times follows the one before. Where the names do not show that, some manifest must
// vouch for both times by its authors. That is so for an earlier release's full backups, and for a round that was given up and landed late (R42).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sort"
)

// Rivals is two backups that two copies of a cluster wrote, as an error. It shows a fork that neither lived to record.
type Rivals struct {
	A, B Entry
	Fork Fork
}

func (r *Rivals) Error() string {
	return fmt.Sprintf("two copies of the cluster wrote %s and %s; delete the one that is not the real cluster's, and any file that begins with %s and has its times", r.A.File(), r.B.File(), receiptPrefix)
}

// A verdict has the rivals that parted first, if there are any.
type verdict struct {
	rivals *Rivals
	// doubt is set if the names do not link two times, and too little can be read to judge them.
	doubt string
}

// before returns the rivals as an error, if they put a time in doubt.
func (v verdict) before(at int64) error {
	if v.rivals == nil || v.rivals.Fork.Before(at) == 0 {
		return nil
	}
	return v.rivals
}

// judge reads no file of a place whose names show one history.
func (h History) judge(ctx context.Context, b Bucket) (v verdict, _ error) {
	t := &trial{History: h, ctx: ctx, bucket: b, heads: map[int]*Manifest{}}
	for x := 0; x < len(h)-1 && t.err == nil; x++ {
		if h[x].Timestamp == h[x+1].Timestamp {
			continue
		}
		if rivals := t.passedOver(x + 1); rivals != nil && (v.rivals == nil || rivals.Fork < v.rivals.Fork) {
			v.rivals = rivals
		}
		// Entries of one time hold one state. The first has the latest beginning, and the last is the full one.
		follows, y := h[x+1].follows(), x+1
		for y+1 < len(h) && h[y+1].Timestamp == h[y].Timestamp {
			y++
		}
		if follows == h[x].Timestamp || v.rivals != nil && follows >= int64(v.rivals.Fork) {
			continue
		}
		switch kinship, fork := t.compare(x, y, follows); {
		case kinship == apart && (v.rivals == nil || fork < v.rivals.Fork):
			v.rivals = &Rivals{h[x], h[y], fork}
		case kinship == unknown:
			v.doubt = fmt.Sprintf("nothing that can be read shows whether one cluster wrote both %s and %s, or two copies of it did", h[x].File(), h[y].File())
		}
	}
	return v, t.err
}

// A trial reads manifests for a History, each once.
type trial struct {
	History
	ctx    context.Context
	bucket Bucket
	heads  map[int]*Manifest
	// vanished is set if a prune has deleted a manifest since the listing. err is trouble with the whole place.
	vanished bool
	err      error
}

// read returns nil if a manifest is archived, damaged, denied or gone.
func (t *trial) read(i int) *Manifest {
	m, known := t.heads[i]
	if e := t.History[i]; !known && !e.gone() && t.err == nil {
		head, err := readHead(t.ctx, t.bucket, e.File(), e.Name)
		switch {
		case err == nil:
			m = &Manifest{Since: head.Since, Timestamp: head.Timestamp, Author: head.Author, Authors: head.Authors, Cluster: head.Cluster}
		case errors.Is(err, ErrAway), t.ctx.Err() != nil:
			t.err = err
		case errors.Is(err, fs.ErrNotExist):
			t.vanished = true
		}
		t.heads[i] = m
	}
	return m
}

// signed returns what is known of an entry. Its author is 0 if it has none, or none can be read.
func (t *trial) signed(i int) *Manifest {
	e := t.History[i]
	if e.receipt != nil {
		return &Manifest{Timestamp: e.Timestamp, Author: e.receipt.author}
	}
	return &Manifest{Timestamp: e.Timestamp, Author: t.read(i).GetAuthor()}
}

// of02 reports whether an entry is known to be of release 0.2, which named no authors.
func (t *trial) of02(i int) bool {
	return t.History[i].whole && t.read(i) != nil && t.read(i).Author == 0
}

func (h History) firstAfter(at int64) int {
	return sort.Search(len(h), func(i int) bool { return h[i].Timestamp > at })
}

// witness returns the first manifest from y on whose authors reach back to x. Of later ones, only a full backup's can.
func (t *trial) witness(x, y int) (_ *Authors, by int) {
	for i := y; i < len(t.History); i++ {
		if i > y && !t.History[i].Full() {
			continue
		} else if all := t.read(i).GetAuthors(); all != nil && (t.History[i].Full() || all.Forgotten < t.History[x].Timestamp) {
			return all, i
		}
	}
	return nil, 0
}

// passedOver returns the rivals, if a full backup follows a partial manifest that none of its authors can have given up.
func (t *trial) passedOver(y int) *Rivals {
	full := t.History[y]
	if full.givenUp == (Name{}) {
		return nil
	}
	all, partial := t.read(y).GetAuthors(), Entry{Name: full.givenUp, partial: true}
	if all == nil || all.Forgotten >= t.History[y-1].Timestamp || all.mayHaveRun(partial.Timestamp, full.Timestamp) {
		return nil
	}
	return &Rivals{partial, full, ForkBefore(t.History[:y], History{partial})}
}

type kinship int

const (
	kin kinship = iota
	apart
	unknown
)

// compare judges two neighbors. The later follows another time than the earlier's, or 0 if its names do not say.
func (t *trial) compare(x, y int, follows int64) (kinship, Fork) {
	t.vanished = false
	a, b, later := t.History[x], t.History[y], t.read(y)
	if follows = cmp.Or(follows, later.GetAuthors().GetAccepted()); follows == a.Timestamp {
		return kin, 0
	}
	earlier := t.read(x)
	all, by := t.witness(x, y)
	if follows == 0 && all.GetAccepted() < a.Timestamp {
		follows = all.GetAccepted()
	}
	if follows == 0 && earlier == nil {
		follows = later.roundBefore()
	}
	skips, first, second := follows != 0 && follows < a.Timestamp, t.signed(x), t.signed(y)
	// A copy of a running machine has its author too. A round that was given up is known by its very time, as the author's last.
	exact := skips && (first.Author == second.Author || second.Author == 0)
	knows := func(all *Authors, m *Manifest) bool { return all.vouch(m) && (!exact || all.Ran(m.Timestamp)) }
	switch {
	case t.vanished, earlier != nil && later != nil && earlier.Cluster != later.Cluster: // two clusters get an error of their own
		return kin, 0
	case knows(earlier.GetAuthors(), second), knows(all, first) && (by == y || all.vouch(second)):
		return kin, 0
	case skips && t.of02(y) && t.of02(t.firstAfter(follows)): // release 0.2 could run two jobs in a place
		return unknown, 0
	case skips && by > y && a.Timestamp <= all.Forgotten: // the only manifest that could vouch for it is archived
		return unknown, 0
	case skips, all.Disown(first), all.Disown(second):
	case all != nil && a.Timestamp <= all.Forgotten, earlier != nil && later != nil && b.Full(): // the writer knew more than it could say
		return kin, 0
	default:
		return unknown, 0
	}
	return apart, t.parting(x, follows, all)
}

// parting returns the last time that an entry shares with a rival, which follows some time and has some authors, if those are known.
func (t *trial) parting(x int, follows int64, all *Authors) Fork {
	h, shared := t.History, x
	if follows != 0 {
		shared = min(x, h.firstAfter(follows))
	}
	if all != nil && (shared == 0 || h[shared-1].Timestamp != follows) {
		shared = sort.Search(shared, func(i int) bool { return h[i].Timestamp > all.Forgotten && !all.vouch(t.signed(i)) })
	}
	return ForkBefore(h[:shared], h[shared:x+1])
}

// ForkBefore returns the fork that puts some entries in doubt, given those that come before them.
func ForkBefore(shared, doubted History) Fork {
	at := doubted[0].Timestamp - 1
	if len(shared) > 0 {
		at = min(at, shared.Latest())
	}
	for _, n := range doubted {
		if !n.Full() {
			at = min(at, n.Since)
		}
	}
	return Fork(at)
}
