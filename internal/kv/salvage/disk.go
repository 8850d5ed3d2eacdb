package salvage

import (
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
	}
	response := &Response{}
	for _, p := range req.Parts {
		found, err := d.examine(p.Source, req.Sought)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return d.failed(p.Source, err)
		}
		response.Sessions = append(response.Sessions, found)
	}
	return response, nil
}

// failed answers with what is damaged of a source, so that the rest can be taken, and other sources tried.
func (d Disk) failed(s *Source, failure error) (*Response, error) {
	if !d.IsDamage(failure) {
		return nil, failure
	}
	if stuck, ok := errors.AsType[*Stuck](failure); ok {
		return d.stuck(s, stuck)
	}
	whole := s.over(s.Span())
	whole.Reason = failure.Error()
	holes, err := d.Engine.Holes(s.Span(), d.IsDamage)
	if len(holes) == 0 { // the fault is not in its pages
		holes = append(holes, s.Span())
	}
	response := &Response{}
	for _, hole := range holes {
		response.Unreadable = append(response.Unreadable, whole.over(hole))
	}
	return response, err
}

// stuck answers with the holes in a range that its recipe did not yet go round.
func (d Disk) stuck(s *Source, at *Stuck) (*Response, error) {
	u := &Source{Store: s.Store, Range: at.Range, Start: at.Span.Start, End: at.Span.End, Through: at.Through, Tail: true, Reason: at.Error()}
	var known []*Hole
	if i := slices.IndexFunc(s.Recipes, func(r *Recipe) bool { return r.Range == at.Range && r.Exact <= at.Through }); i >= 0 {
		known = s.Recipes[i].Holes
	}
	holes, err := d.Engine.Holes(at.Span, d.IsDamage)
	for _, hole := range holes {
		if !slices.ContainsFunc(known, func(h *Hole) bool { return h.Span().Covers(hole) }) {
			u.Holes = append(u.Holes, &Hole{Start: hole.Start, End: hole.End})
		}
	}
	return &Response{Unreadable: []*Source{u}}, err
}

// Export writes the parts to a file. The request fixes its name and all that it holds, so one that is there already is kept.
func (d Disk) Export(ctx context.Context, req *Request, to backup.Bucket) (*Response, error) {
	asked, err := proto.Marshal(&Request{Store: req.Store, Incarnation: req.Incarnation, Parts: req.Parts, Encryption: req.Encryption}) // whose random key lets no name confirm a guess
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256(asked)
	name := fmt.Sprintf("salvage-%d-%x.data", req.Store, hash[:12])
	_, err = backup.ReadIndex(ctx, to, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return &Response{File: name}, err
	}
	var reading *Part
	_, err = backup.WriteFile(ctx, to, name, func(w *backup.Writer) error {
		for _, reading = range req.Parts {
			if err := d.export(reading, w); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, fs.ErrExist) { // an interrupted run has just finished it
		_, err = backup.ReadIndex(ctx, to, name)
	} else if err != nil && reading != nil {
		return d.failed(reading.Source, err)
	}
	return &Response{File: name}, err
}

func (d Disk) export(p *Part, w *backup.Writer) error {
	b := d.Engine.NewBatch()
	unproven := unprovenPieces{source: p.Source, after: map[string]int64{}}
	data, err := d.Replay(b, p.Source, unproven.visit)
	if err == nil {
		err = p.endLocks(b, data)
	}
	if err != nil {
		return err
	}
	for piece := range p.pieces(data).Overlapping(p.Source.Span()) {
		span := piece.Span
		w.Begin(&backup.Span{
			Start: span.Start, End: span.End, Timestamp: data.Closed, Doubtful: p.Source.Doubtful(),
			RequestThreshold: data.RequestThreshold, CallThreshold: data.CallThreshold, DatedThreshold: data.DatedThreshold,
			Doubt: piece.Value.before, Intact: piece.Value.intact,
		})
		if err := exportSpan(b, span, data, w, &unproven); err != nil {
			return err
		}
	}
	return nil
}

func exportSpan(b *mvcc.Batch, span keys.Span, data *eval.State, w *backup.Writer, unproven *unprovenPieces) error {
	view, err := b.Pin(span, data.Tombstones)
	if err != nil {
		return err
	}
	defer view.Close()
	var unwritten error
	err = view.Scan(data.Closed, func(item *seampb.Item) bool {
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
