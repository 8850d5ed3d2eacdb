package salvage

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Visitor is shown a replica's applied data, with no writes, and then its data after each entry of writes.
type Visitor = func(index uint64, entry *wire.Writes, data *eval.State)

// Disk is an ended store. Tails and Unlocks are applied in batches that are never committed, so it stays as it is.
type Disk struct {
	Engine *mvcc.Engine
	// Replay applies a source's tail to a copy of its replica, and returns the copy's data. It may fail with Stuck.
	Replay func(*mvcc.Batch, *Source, Visitor) (*eval.State, error)
	// Stretches outlines the store's log, and Entries returns the first few megabytes of a loan.
	Stretches func() ([]*Stretch, error)
	Entries   func(*Loan) ([]*Entry, error)
	// IsDamage reports whether an error is the fault of what the store holds.
	IsDamage func(error) bool
}

// Stuck is the error of a log that cannot be applied beyond an index. Its range may be any that the source needs.
type Stuck struct {
	Range, Through uint64
	Span           keys.Span
	Err            error
}

func (s *Stuck) Error() string { return fmt.Sprintf("applying entry %d: %v", s.Through+1, s.Err) }
func (s *Stuck) Unwrap() error { return s.Err }

// Examine answers with what each part shows of the sessions that were under way, or with what was asked of the log.
func (d Disk) Examine(ctx context.Context, req *Request) (*Response, error) {
	if req.Outline {
		stretches, err := d.Stretches()
		return &Response{Stretches: stretches}, err
	} else if req.Wanted != nil {
		entries, err := d.Entries(req.Wanted)
		return &Response{Entries: entries}, err
	} else if req.Losses != nil {
		return d.losses(req.Losses.Span())
	} else if len(req.Lost) > 0 && len(req.Parts) == 1 {
		return d.lend(req.Parts[0].Source, req.Lost, req.Values)
	} else if req.Logged && len(req.Parts) == 1 {
		return d.logged(req.Parts[0].Source)
	}
	response := &Response{}
	var sound []*Part
	var failure error
	for _, p := range req.Parts { // all of them, or each that fails would cost the salvage a round
		found, err := d.examine(p.Source, req)
		err = errors.Join(err, ctx.Err())
		if err == nil {
			response.Sessions, sound = append(response.Sessions, found), append(sound, p)
			continue
		}
		failure = err
		damage, err := d.damageOf(p.Source, failure)
		if err != nil {
			return nil, err
		}
		response.Unreadable = append(response.Unreadable, damage...)
	}
	if failure != nil {
		return d.withDamageOf(sound, response.Unreadable, failure)
	}
	return response, nil
}

// damageOf returns what is damaged of a source that has failed, so that the rest can be taken, and other sources tried.
func (d Disk) damageOf(s *Source, failure error) ([]*Source, error) {
	if !d.IsDamage(failure) {
		return nil, failure
	} else if stuck, ok := errors.AsType[*Stuck](failure); ok {
		return d.stuck(s, stuck)
	}
	return d.unreadable(s, failure, true)
}

// withDamageOf answers with the damage that was found, and with any in the data of other parts, which a later round would meet.
func (d Disk) withDamageOf(others []*Part, found []*Source, failure error) (*Response, error) {
	for _, p := range others {
		more, err := d.unreadable(p.Source, failure, false)
		if err != nil {
			return nil, err
		}
		found = append(found, more...)
	}
	return &Response{Unreadable: found}, nil
}

// unreadable returns the damage in a source that it does not allow for yet. One that has failed always has some.
func (d Disk) unreadable(s *Source, failure error, failed bool) (found []*Source, _ error) {
	holes, losses, err := d.Engine.Holes(s.Span(), d.IsDamage)
	for _, hole := range holes {
		found = append(found, s.unreadable(hole, failure.Error()))
	}
	u := s.unreadable(s.Span(), whyLost)
	switch {
	case anyNewest(losses) && !s.borrowing(s.Span()):
		u.Values = true
	case !failed || len(holes) > 0:
		return found, err
	case len(losses) > 0 && !s.Lossy: // it has needed a key's history
		u.Values, u.Asked, u.Holes = true, true, []*Hole{{Start: s.Start, End: s.End, Values: true}}
	default: // the fault is not in its pages
		u = s.unreadable(s.Span(), failure.Error())
	}
	return append(found, u), err
}

const whyLost = "it has lost values"

func (s *Source) unreadable(span keys.Span, why string) *Source {
	return &Source{Store: s.Store, Range: s.Range, Start: span.Start, End: span.End, Reason: why}
}

func anyNewest(losses []mvcc.Loss) bool {
	return slices.ContainsFunc(losses, func(l mvcc.Loss) bool { return l.Newest })
}

// stuck returns the values that a range's log may need, or else the holes that its recipe did not yet go round.
func (d Disk) stuck(s *Source, at *Stuck) ([]*Source, error) {
	holes, losses, err := d.Engine.Holes(at.Span, d.IsDamage)
	if anyNewest(losses) && !s.borrowing(at.Span) {
		u := s.unreadable(at.Span, whyLost)
		u.Values = true
		return []*Source{u}, err
	}
	u := &Source{Store: s.Store, Range: at.Range, Start: at.Span.Start, End: at.Span.End, Through: at.Through, Tail: true, Reason: at.Error()}
	for _, hole := range holes {
		u.Holes = append(u.Holes, &Hole{Start: hole.Start, End: hole.End})
	}
	if len(losses) > 0 {
		u.Holes = append(u.Holes, &Hole{Start: losses[0].Key, End: keys.Only(losses[len(losses)-1].Key).End, Values: true})
	}
	if i := slices.IndexFunc(s.Recipes, func(r *Recipe) bool { return r.Range == at.Range && r.Exact <= at.Through }); i >= 0 {
		u.Holes = slices.DeleteFunc(u.Holes, func(hole *Hole) bool {
			return slices.ContainsFunc(s.Recipes[i].Holes, func(known *Hole) bool { return known.Values == hole.Values && known.Span().Covers(hole.Span()) })
		})
	}
	return []*Source{u}, err
}

// Export writes the parts to a file. The request fixes its name and all that it holds, so one that is there already is kept.
func (d Disk) Export(ctx context.Context, req *Request, to backup.Bucket) (*Response, error) {
	asked, err := proto.Marshal(&Request{Store: req.Store, Incarnation: req.Incarnation, Parts: req.Parts, Values: req.Values, Encryption: req.Encryption}) // whose random key lets no name confirm a guess
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256(asked)
	name := fmt.Sprintf("salvage-%d-%x.data", req.Store, hash[:12])
	_, err = backup.ReadIndex(ctx, to, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return &Response{File: name}, err
	}
	var rest []*Part
	_, err = backup.WriteFile(ctx, to, name, func(w *backup.Writer) error {
		for rest = req.Parts; len(rest) > 0; rest = rest[1:] {
			if err := d.export(rest[0], req.Values, w); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, fs.ErrExist) { // an interrupted run has just finished it
		_, err = backup.ReadIndex(ctx, to, name)
	} else if err != nil && len(rest) > 0 {
		damage, failed := d.damageOf(rest[0].Source, err)
		if failed != nil {
			return nil, failed
		}
		return d.withDamageOf(rest[1:], damage, err)
	}
	return &Response{File: name}, err
}

func (d Disk) export(p *Part, values []*Value, w *backup.Writer) error {
	unproven := unprovenPieces{source: p.Source, after: map[string]int64{}}
	blind := blindWrites{}
	b, data, err := d.replay(p.Source, values, func(index uint64, entry *wire.Writes, data *eval.State) {
		unproven.visit(index, entry, data)
		blind.visit(entry, data)
	})
	if err == nil {
		err = p.endLocks(b, data)
	}
	if s := p.Standby; err == nil && s != nil {
		data.RequestThreshold, data.CallThreshold = max(data.RequestThreshold, s.RequestThreshold), max(data.CallThreshold, s.CallThreshold)
		err = data.Rewind(b, p.Source.Span(), max(s.Through, data.GCThreshold)) // that is later only if the record is from an old disk
	}
	if err != nil {
		return err
	}
	reached := data.Closed
	for _, v := range p.Later {
		data.Closed = max(data.Closed, v.Timestamp)
	}
	for piece := range p.pieces(data).Overlapping(p.Source.Span()) {
		span := piece.Span
		w.Begin(&backup.Span{
			Start: span.Start, End: span.End, Timestamp: data.Closed, Doubtful: p.Source.Doubtful(),
			RequestThreshold: data.RequestThreshold, CallThreshold: data.CallThreshold, DatedThreshold: data.DatedThreshold,
			Doubt: piece.Value.before, Intact: piece.Value.intact,
		})
		modified, err := replaceMissed(b, span, data, values, blind)
		if err == nil {
			err = putLater(b, within(p.Later, span), reached, data, modified)
		}
		if err == nil {
			err = exportSpan(b, span, data, modified, w, &unproven)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func exportSpan(b *mvcc.Batch, span keys.Span, data *eval.State, modified map[string]int64, w *backup.Writer, unproven *unprovenPieces) error {
	view, err := b.Pin(span, data.Tombstones)
	if err != nil {
		return err
	}
	defer view.Close()
	var unwritten error
	err = view.Scan(data.Closed, func(item *seampb.Item) bool {
		item.Modified = cmp.Or(modified[string(item.Key)], item.Modified)
		unwritten = w.Put(item)
		return unwritten == nil
	})
	if err = errors.Join(err, unwritten); err != nil {
		return err
	}
	return eval.RequestRecords(view, data.RequestThreshold, func(r mvcc.Record) error { return w.PutRecord(unproven.mask(r)) })
}

// unprovenPieces finds the pieces of span deletes in a minority's tail. The next piece's request ID is derived from a
// piece's timestamp, which a deposed leader's log has wrong. A repeat that went by it would delete the rest again.
// An unrecorded majority has them right unless a disk was restored, so the span's doubt is enough there.
type unprovenPieces struct {
	source *Source
	closed int64
	// after has the time after which each of their first keys may have such a record.
	after map[string]int64
}

func (u *unprovenPieces) visit(index uint64, entry *wire.Writes, data *eval.State) {
	for _, w := range entry.GetWrites() {
		if _, seen := u.after[string(w.Key)]; !seen && eval.NamesPiece(w) && u.source.Support == Support_MINORITY && index > u.source.Committed {
			u.after[string(w.Key)] = u.closed
		}
	}
	u.closed = data.Closed
}

// mask returns a record whose outcome is unknown, in place of any that may be such a piece's.
func (u *unprovenPieces) mask(r mvcc.Record) mvcc.Record {
	if after, ok := u.after[string(r.Key)]; ok && r.Timestamp > after {
		r.Data = eval.UnknownRecord(r.Key, r.Timestamp).Data
	}
	return r
}
